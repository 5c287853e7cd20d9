#!/usr/bin/env bash
# Applies deploy/kubernetes to a real control plane without kubelets, and checks what it schedules and evicts.
# Needs openssl, and on PATH the programs of conda-forge's etcd, kubernetes-server and kubernetes-client.
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --map-root-user --net --pid --fork --kill-child --mount-proc bash "$0"
manifests=$(cd "$(dirname "$0")/../deploy/kubernetes" && pwd)
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
ip link set lo up
export KUBECONFIG=$directory/kubeconfig KUBECACHEDIR=$directory/cache no_proxy=127.0.0.1

wait_until() { timeout 120 bash -c "until $1; do sleep 0.5; done" >/dev/null 2>&1 || { echo "timed out: $1" >&2 && exit 1; }; }
set_status() { kubectl patch "$1" "$2" --subresource status --type merge --patch "{\"status\": $3}" >/dev/null; }
evict_pod() {
	echo "{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$1\"}}" |
		kubectl create --raw "/api/v1/namespaces/splitkv/pods/$1/eviction" -f - >/dev/null
}

token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >tokens.csv
openssl genrsa -out accounts.key 2048 2>/dev/null
etcd --data-dir etcd >etcd.log 2>&1 &
# The feature gate is on by default from 1.35.
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --token-auth-file tokens.csv --bind-address 127.0.0.1 \
	--advertise-address 10.0.0.1 --endpoint-reconciler-type none --service-cluster-ip-range 10.96.0.0/16 \
	--service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key \
	--feature-gates PodTopologyLabelsAdmission=true >apiserver.log 2>&1 &
{
	kubectl config set-cluster test --server https://127.0.0.1:6443 --certificate-authority "$directory/certs/apiserver.crt" --tls-server-name kubernetes
	kubectl config set-credentials admin --token "$token"
	kubectl config set-context test --cluster test --user admin --namespace splitkv
	kubectl config use-context test
} >/dev/null
wait_until 'kubectl get --raw /readyz'
kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
	--controllers statefulset,disruption,serviceaccount,persistentvolume-binder >controllers.log 2>&1 &
kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 >scheduler.log 2>&1 &

# Zone 0 has most of the hosts.
for index in 0 1 2 3 4 5 6 7; do
	kubectl create -f - >/dev/null <<MANIFEST
apiVersion: v1
kind: Node
metadata:
  name: host-$index
  labels: {kubernetes.io/hostname: host-$index, topology.kubernetes.io/zone: zone-$((index < 6 ? index % 3 : 0))}
status: {allocatable: {cpu: 64, memory: 256Gi, pods: 10}}
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-$index}
spec: {accessModes: [ReadWriteOncePod], capacity: {storage: 2Ti}, csi: {driver: test, volumeHandle: "$index"}}
MANIFEST
	kubectl taint node "host-$index" node.kubernetes.io/not-ready- >/dev/null
done

kubectl create namespace splitkv
kubectl apply --validate=strict --warnings-as-errors --kustomize "$manifests"
kubectl scale statefulset splitkv --replicas 6
wait_until "[[ \$(kubectl get pods -o 'jsonpath={.items[*].spec.nodeName}' | tr ' ' '\n' | sort -u | wc -w) == 6 ]]"
zone_counts=$(kubectl get pods -o 'jsonpath={.items[*].metadata.labels.topology\.kubernetes\.io/zone}' | tr ' ' '\n' | sort | uniq -c | xargs)
echo "pods in each zone: $zone_counts"
[[ $zone_counts == '2 zone-0 2 zone-1 2 zone-2' ]]

for index in 0 1 2 3 4 5; do set_status pod "splitkv-$index" '{"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}'; done
wait_until "[[ \$(kubectl get poddisruptionbudget splitkv -o 'jsonpath={.status.currentHealthy}') == 6 ]]"
evict_pod splitkv-0
if evict_pod splitkv-1; then echo "the disruption budget allowed a second eviction" >&2 && exit 1; fi
echo "The manifests are valid, spread the pods, and allow one eviction at a time."

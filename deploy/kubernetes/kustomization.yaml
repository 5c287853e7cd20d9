# See "Kubernetes" in docs/deployment.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: splitkv
resources: [service.yaml, statefulset.yaml, disruption-budget.yaml]
# If a host may be resumed from a snapshot of its memory:
# patches: [{path: vmclock.yaml}]
images:
  - name: splitkv
    newName: registry.example.com/splitkv
    newTag: VERSION

apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: splitkv
  labels: {app.kubernetes.io/name: splitkv}
spec:
  serviceName: splitkv
  replicas: 3
  # No node is ready without a majority, so all must start together. Updates still replace one at a time.
  podManagementPolicy: Parallel
  # Readiness shows that one DNS cache has the pod's new address. Others can keep the old one for 30 s.
  minReadySeconds: 30
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {app.kubernetes.io/name: splitkv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: splitkv}
    spec:
      automountServiceAccountToken: false
      # The variables of services would be taken for SPLITKV_ settings.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: splitkv}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: splitkv}
      initContainers:
        - name: prepare
          image: splitkv
          command:
            - sh
            - -c
            - |
              : "${ZONE:?the pod has no zone label; Kubernetes copies it from the node since 1.35}"
              chown 65532:65532 /dev/shm
          env:
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: rollback-detector, mountPath: /dev/shm}
      containers:
        - name: splitkv
          image: splitkv
          args:
            - node
            - start
            - --data-dir=/var/lib/splitkv/node
            - --certs-dir=/etc/splitkv/certs
            - --listen=:7400
            - --http-listen=:7480
            - --advertise=$(POD_NAME).splitkv.$(NAMESPACE).svc:7400
            - --join=splitkv.$(NAMESPACE).svc:7400
            - --machine=$(NODE_NAME)
            - --zone=$(ZONE)
            # Replacing a pod, or moving its volume, must not start a rebuild of its replicas.
            - --dead-node-timeout=3m
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # These serve the commands of `kubectl exec`.
            - {name: SPLITKV_ENDPOINTS, value: "splitkv.$(NAMESPACE).svc:7400"}
            - {name: SPLITKV_CACERT, value: /etc/splitkv/certs/ca.crt}
            - {name: SPLITKV_CERT, value: /etc/splitkv/certs/node.crt}
            - {name: SPLITKV_KEY, value: /etc/splitkv/certs/node.key}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7480}
          # A node replays its log before it listens.
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          # A CPU limit would pause heartbeats whenever its quota is spent.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          # The node reads its memory limit only at its start.
          resizePolicy:
            - {resourceName: memory, restartPolicy: RestartContainer}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/splitkv}
            - {name: certs, mountPath: /etc/splitkv/certs, readOnly: true}
            - {name: rollback-detector, mountPath: /dev/shm}
            - {name: spool, mountPath: /tmp}
      volumes:
        # For the commands that `kubectl exec` runs, such as import.
        - name: spool
          emptyDir: {}
        - name: certs
          secret: {secretName: splitkv-node, defaultMode: 0440}
        # It must outlive the pod, but not the host's boot. With an empty one, each new pod counts as a
        # reboot, and cannot vote while another of its shards' voters is down.
        - name: rollback-detector
          hostPath: {path: /dev/shm/splitkv, type: DirectoryOrCreate}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 1200Gi}

# Gives the node /dev/vmclock0, by which a hypervisor reports that the host has resumed from a snapshot.
# Kubernetes lets only a privileged container open a host's device. The node still runs as its own user.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: splitkv
spec:
  template:
    spec:
      initContainers:
        - name: share-vmclock
          image: splitkv
          command: [chmod, a+r, /dev/vmclock0]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: vmclock, mountPath: /dev/vmclock0}
      containers:
        - name: splitkv
          securityContext: {privileged: true, allowPrivilegeEscalation: true}
          volumeMounts:
            - {name: vmclock, mountPath: /dev/vmclock0, readOnly: true}
      volumes:
        # No pod starts on a host without the device.
        - name: vmclock
          hostPath: {path: /dev/vmclock0, type: CharDevice}

apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: splitkv
  labels: {app.kubernetes.io/name: splitkv}
spec:
  # Any two nodes of different zones may be a shard's majority.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: splitkv}

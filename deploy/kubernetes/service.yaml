apiVersion: v1
kind: Service
metadata:
  name: splitkv
  labels: {app.kubernetes.io/name: splitkv}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: splitkv}
  ports:
    - {name: grpc, port: 7400, targetPort: grpc}
    - {name: https, port: 7480, targetPort: https}

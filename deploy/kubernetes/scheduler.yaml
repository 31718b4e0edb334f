# Schedulers keep no state. They are a StatefulSet because the other nodes list each by its name.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: scheduler}
spec:
  replicas: 3
  serviceName: scheduler
  podManagementPolicy: Parallel
  selector: {matchLabels: &labels {app.kubernetes.io/name: playhead, app.kubernetes.io/component: scheduler}}
  template:
    metadata: {labels: *labels}
    spec:
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
      containers:
        - name: playhead
          args: [scheduler]
          resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 2Gi}}
---
apiVersion: v1
kind: Service
metadata: {name: scheduler}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: scheduler}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: scheduler}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: scheduler}}

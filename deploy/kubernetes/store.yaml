# Five nodes survive the loss of two, which is the most that one of three zones holds.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  replicas: 5
  ordinals: {start: 1}
  serviceName: store
  # No node is ready before a majority runs.
  podManagementPolicy: Parallel
  # A ready node may still be repairing. Replace one pod at a time, with "playhead store wait" between them.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: &labels {app.kubernetes.io/name: playhead, app.kubernetes.io/component: store}}
  template:
    metadata: {labels: *labels}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: *labels}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
      containers:
        - name: playhead
          args: [store]
          env:
            - {name: PLAYHEAD_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: PLAYHEAD_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          envFrom: [{secretRef: {name: playhead-cold-tier, optional: true}}]
          resources: {requests: {cpu: 4, memory: 4Gi}, limits: {memory: 4Gi}}
          volumeMounts: [{name: data, mountPath: /var/lib/playhead}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOncePod], resources: {requests: {storage: 1Ti}}}
---
apiVersion: v1
kind: Service
metadata: {name: store}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: store}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: store}}

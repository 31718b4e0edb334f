apiVersion: apps/v1
kind: Deployment
metadata: {name: worker}
spec:
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 10%}}
  selector: {matchLabels: &labels {app.kubernetes.io/name: playhead, app.kubernetes.io/component: worker}}
  template:
    metadata: {labels: *labels}
    spec:
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
      containers:
        - name: playhead
          args: [worker]
          envFrom: [{secretRef: {name: playhead-source}}]
          resources: {requests: {cpu: 1, memory: 2Gi}, limits: {cpu: 1, memory: 2Gi}}
          volumeMounts:
            - {name: source-key, mountPath: /run/playhead/source}
            - {name: segment-keys, mountPath: /run/playhead/segment}
      volumes:
        - {name: source-key, secret: {secretName: playhead-source-key, defaultMode: 0440}}
        - {name: segment-keys, secret: {secretName: playhead-segment-keys, defaultMode: 0440}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 5%
  selector: {matchLabels: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: worker}}
---
# CPU use is no measure of load, because look-ahead fills idle slots. deploy/alerts.yaml records the metric.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: worker}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: worker}
  minReplicas: 6
  maxReplicas: 1000
  metrics:
    - type: External
      external: {metric: {name: "playhead:worker_load"}, target: {type: Value, value: 700m}}
  behavior:
    scaleDown: {stabilizationWindowSeconds: 600, policies: [{type: Percent, value: 5, periodSeconds: 60}]}

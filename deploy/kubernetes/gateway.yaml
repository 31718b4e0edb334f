apiVersion: apps/v1
kind: Deployment
metadata: {name: gateway}
spec:
  replicas: 3
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector: {matchLabels: &labels {app.kubernetes.io/name: playhead, app.kubernetes.io/component: gateway}}
  template:
    metadata: {labels: *labels}
    spec:
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: *labels}}
      containers:
        - name: playhead
          args: [gateway]
          envFrom: [{secretRef: {name: playhead-source}}]
          ports: [{name: http, containerPort: 8080}]
          # The Service drops the pod before it stops accepting requests.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources: {requests: {cpu: 4, memory: 8Gi}, limits: {memory: 8Gi}}
          volumeMounts:
            - {name: segment-keys, mountPath: /run/playhead/segment}
            - {name: token-keys, mountPath: /run/playhead/token}
      volumes:
        - {name: segment-keys, secret: {secretName: playhead-segment-keys, defaultMode: 0440}}
        - {name: token-keys, secret: {secretName: playhead-token-keys, defaultMode: 0440}}
---
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: gateway}
  ports: [{name: http, port: 80, targetPort: http}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: playhead, app.kubernetes.io/component: gateway}}

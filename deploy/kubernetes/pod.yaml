# What the pods of all roles share. kustomization.yaml applies it to each of them.
apiVersion: apps/v1
kind: Deployment
metadata: {name: any}
spec:
  template:
    spec:
      automountServiceAccountToken: false
      # A Service named playhead would otherwise set PLAYHEAD_ variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        # A recursive change of a store's files would delay its start, and look like a restore.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: playhead
          image: playhead
          env:
            - {name: PLAYHEAD_CONFIG, value: /etc/playhead/playhead.yaml}
            - {name: PLAYHEAD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{name: metrics, containerPort: 9700}]
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 1, failureThreshold: 2}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 1, failureThreshold: 1800}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 5, failureThreshold: 6}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/playhead}
            - {name: tls, mountPath: /run/playhead/tls}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: playhead}}
        - {name: tls, secret: {secretName: playhead-tls, defaultMode: 0440}}
        - {name: temporary, emptyDir: {medium: Memory}}

# docs/containers.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: playhead
resources: [store.yaml, scheduler.yaml, worker.yaml, gateway.yaml]
images:
  - {name: playhead, newName: registry.example.org/playhead, newTag: latest}
configMapGenerator:
  - {name: playhead, files: [playhead.yaml]}
patches:
  - {path: pod.yaml, target: {kind: Deployment|StatefulSet}}

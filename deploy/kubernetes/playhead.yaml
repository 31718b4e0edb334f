# The settings of all pods. A key at the top level applies to each command that has that flag, and a section to one command.
source: s3://archive
tls-dir: /run/playhead/tls
segment-keys: /run/playhead/segment/segment.keys
token-keys: /run/playhead/token/token.keys
metrics-listen: ":9700"
stores: [store-1.store:7000, store-2.store:7000, store-3.store:7000, store-4.store:7000, store-5.store:7000]
schedulers: [scheduler-0.scheduler:7100, scheduler-1.scheduler:7100, scheduler-2.scheduler:7100]

store:
  peers: [1=store-1.store:7000, 2=store-2.store:7000, 3=store-3.store:7000, 4=store-4.store:7000, 5=store-5.store:7000]
  listen: ":7000"
  data-dir: /var/lib/playhead/store
  # cold-tier: s3://segments

scheduler:
  listen: ":7100"

worker:
  identity: [/run/playhead/source/archive.key]
  listen: ":7200"
  # These match the CPU request in worker.yaml.
  slots: 1
  encode-threads: 1
  # For a large, durable source: see "Sizing" in docs/deployment.md.
  # original-digest-only: true

gateway:
  listen: ":8080"
  peer-listen: ":7300"
  # The network of your ingress controller.
  # trusted-proxies: [10.0.0.0/8]

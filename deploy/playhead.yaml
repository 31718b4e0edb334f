# /etc/playhead/playhead.yaml, the same on every machine. A key at the top level
# applies to each command that has that flag, and a section to one command.
tls-dir: /etc/playhead/tls
stores: [store-1.internal:7000, store-2.internal:7000, store-3.internal:7000]
schedulers: [scheduler-1.internal:7100, scheduler-2.internal:7100]
# The ARCHIVE of playhead onboard.
source: s3://archive
# For chunk manifests outside the source:
# manifests: s3://manifests
segment-keys: /etc/playhead/segment.keys
token-keys: /etc/playhead/token.keys

store:
  peers: [1=store-1.internal:7000, 2=store-2.internal:7000, 3=store-3.internal:7000]
  listen: ":7000"
  data-dir: /var/lib/playhead/store
  # See docs/cold-tier.md. It needs S3 credentials in store.env.
  # cold-tier: s3://segments
  metrics-listen: ":9700"

scheduler:
  listen: ":7100"
  metrics-listen: ":9701"

worker:
  identity: [/etc/playhead/archive.key]
  # For a large, durable source: see "Sizing" in docs/deployment.md.
  # original-digest-only: true
  listen: ":7200"
  metrics-listen: ":9702"

gateway:
  listen: ":8080"
  # The addresses of your proxies. Otherwise all viewers behind one, whose tokens have no subject, count as one client.
  trusted-proxies: [127.0.0.1]
  peer-listen: ":7300"
  metrics-listen: ":9703"

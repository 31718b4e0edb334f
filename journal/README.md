# Journal

One file for each key decision, with the options tried, their figures and the wrong guesses. [docs/](../docs) has the current figures.

Each `bugs/NAME.md` records one bug or suspicion: who found it, its cause, the fix or the failed attempts, its cost and its test.
The testers are models. [docs/known-issues.md](../docs/known-issues.md) lists the open bugs.

| File | Decision |
|---|---|
| [access](access.md) | Tokens and mutual TLS |
| [access-test](access-test.md) | An independent test of tokens, the S3 client and shared title lists |
| [admission](admission.md) | Admission by sustained cost, before the ledger |
| [admission-ledger](admission-ledger.md) | Admission as one ledger, and the gain of each rule |
| [admission-of-originals](admission-of-originals.md) | Admission to originals, by capacities that gateways measure |
| [admission-real-video](admission-real-video.md) | Mild overload, small clusters and bursts, and an ablation of the scheduler's rules |
| [admission-test](admission-test.md) | An independent test of the admission of originals |
| [audio-copy](audio-copy.md) | Copying AAC, and audio that cannot be copied |
| [audio-limiter](audio-limiter.md) | The level of multichannel masters |
| [b-frames-and-stream-copy](b-frames-and-stream-copy.md) | B-frames and stream copy |
| [baseline](baseline.md) | The baseline |
| [block-digests](block-digests.md) | Stored block digests, and the reads of an index pass |
| [cheaper-encodes](cheaper-encodes.md) | Quantizers without look-ahead, and less deblocking |
| [bounded-buffer](bounded-buffer.md) | Values in entries, totals, merged packs and frees by address |
| [cold-seek](cold-seek.md) | A cold seek faster than a bare ffmpeg process |
| [cold-tier](cold-tier.md) | Packs in object storage, their index, and who may delete them |
| [consensus-elections](consensus-elections.md) | Failover in under a second without spurious elections |
| [consensus-recovery](consensus-recovery.md) | Every start is a recovery |
| [encode-cost](encode-cost.md) | The CPU cost of a viewer |
| [fault-testing](fault-testing.md) | Checking the promises from outside |
| [fault-testing-life-cycle](fault-testing-life-cycle.md) | Checking the store's life cycle, real media and split segments |
| [faults-on-real-machines](faults-on-real-machines.md) | Power loss and partitions on real machines |
| [frame-grid](frame-grid.md) | Showing every frame at a constant output rate |
| [frame-grid-test](frame-grid-test.md) | An independent test of the frame grid, the packet index and the subtitle and audio fixes |
| [gateway-serving-path](gateway-serving-path.md) | The gateway's serving path |
| [gateway-state](gateway-state.md) | Gateway state: readiness, shared reads and versions |
| [health](health.md) | Faulty workers, health and memory |
| [identity-provider](identity-provider.md) | JWKS, directories and revocations |
| [encrypted-delivery](encrypted-delivery.md) | HLS AES-128 for shared caches |
| [film-archive](film-archive.md) | Films: their costs, and an estimate from the codec |
| [index-abort](index-abort.md) | One log index replaces abort records and incarnation numbers |
| [index-bundles](index-bundles.md) | Index pages in compressed bundles |
| [index-commit-cost](index-commit-cost.md) | The cost of a commit |
| [index-pass](index-pass.md) | One scan of a source, with a visitor for each fact |
| [inherited-parameter-sets](inherited-parameter-sets.md) | Parameter sets that a keyframe inherits |
| [job-checks](job-checks.md) | An independent check of jobs, required indexes and damaged titles |
| [jobs](jobs.md) | Durable jobs, and `--require-index` |
| [keys](keys.md) | Segment keys and the wrong-key check |
| [launcher](launcher.md) | What `playhead up` does with its data directory |
| [load-generator](load-generator.md) | The load generator |
| [long-preroll](long-preroll.md) | The tail on real sources: pre-roll, stragglers and bursts |
| [node-id-reuse](node-id-reuse.md) | Using the ID of a removed node again, and zones |
| [operator-tools](operator-tools.md) | Operator tools: warm, alerts and the caching proxy |
| [original-codecs](original-codecs.md) | Originals of more codecs, slides and MPEG-TS, and their fallback |
| [original-replacements](original-replacements.md) | Originals that cannot all be copied |
| [originals](originals.md) | Originals |
| [originals-test](originals-test.md) | An independent test of pairs and the new originals |
| [paired-segments](paired-segments.md) | One call and one commit for a GOP and its audio |
| [s3-client](s3-client.md) | Retry budget, polls, changed ETags and instance roles |
| [originals-benchmark](originals-benchmark.md) | The benchmark of originals |
| [packet-index](packet-index.md) | A packet index for MPEG-TS, M2TS, MPEG-PS and MXF |
| [packet-index-test](packet-index-test.md) | An independent test of the packet index |
| [parts-between-workers](parts-between-workers.md) | Parts between workers, and one list of healthy workers |
| [playlist-attributes](playlist-attributes.md) | Target duration, declared bandwidth and IDR identifiers |
| [policy-comparison](policy-comparison.md) | The policy against the baselines, in full |
| [preroll-decoding](preroll-decoding.md) | The speed of exact pre-roll decoding |
| [probe-cost](probe-cost.md) | A probe in 0.25 s on one core |
| [promise-check](promise-check.md) | Independent check of direct shard writes, shared chunk reads and the resident encoder |
| [promise-checks](promise-checks.md) | Results of the chaos runs |
| [publish-gate](publish-gate.md) | One publish gate |
| [publish-gate-test](publish-gate-test.md) | Independent test of the publish gate, the index pass and the block digests |
| [purge-and-restore](purge-and-restore.md) | Which titles a purge selects, and one store after a partial restore |
| [random-access](random-access.md) | Random access must equal a decode from the start |
| [real-video-benchmark](real-video-benchmark.md) | Real video as the benchmark |
| [reference-archive](reference-archive.md) | Sealed chunks in S3 as the benchmark, and every run on machines |
| [remux-cost](remux-cost.md) | The cost of a viewer of an original |
| [resident-encoder](resident-encoder.md) | A resident encoder process |
| [restore-and-upgrade-test](restore-and-upgrade-test.md) | An independent test of restores, upgrades and the proxy |
| [restore-epochs](restore-epochs.md) | Epochs: no URL has other bytes after a restore |
| [saturation](saturation.md) | Admission when the store, a gateway or a scheduler is scarce |
| [scale-runs](scale-runs.md) | 50,000 viewers on real machines: following the bottleneck |
| [scans-and-index-claims](scans-and-index-claims.md) | Scans and index passes as claims |
| [runs-on-32-cores](runs-on-32-cores.md) | Encodes, originals, films and the store on one large machine, with the failed runs |
| [scheduler-ablation](scheduler-ablation.md) | The scheduler's constants, bounds for its known bugs, and the effect of each rule |
| [scheduler-test](scheduler-test.md) | An independent test of splits and reserved workers |
| [scheduler-throughput](scheduler-throughput.md) | Scheduler throughput |
| [scheduling-design](scheduling-design.md) | Scheduling and leases: the design against the prior art |
| [scheduling-policy](scheduling-policy.md) | The scheduling policy: what each idea gains |
| [session-limits](session-limits.md) | One viewer's share for each session |
| [shared-caches](shared-caches.md) | Gateways that share their caches |
| [shared-chunk-reads](shared-chunk-reads.md) | Reading each GCM chunk once, across workers |
| [simulator](simulator.md) | The simulator and the rival policies |
| [sizing](sizing.md) | Sizing a deployment |
| [source-access-for-ffmpeg](source-access-for-ffmpeg.md) | How ffmpeg reads a source |
| [source-changes](source-changes.md) | Changed, deleted and unreachable sources |
| [source-chunk-manifest](source-chunk-manifest.md) | The manifest of a chunked title |
| [source-range-reads](source-range-reads.md) | Range reads of encrypted sources |
| [source-read-ratio](source-read-ratio.md) | Source bytes read, against 97a6821 |
| [split-encodes](split-encodes.md) | Splitting urgent segments across workers |
| [split-planner](split-planner.md) | Late arrivals, the planner of splits, and reserved multi-core workers |
| [start-audit](start-audit.md) | A start audits only what changed, and repairs use the spare capacity |
| [stock-players](stock-players.md) | Estimating the playhead of a stock player |
| [store](store.md) | The store: who writes the shards, and how they are found |
| [store-copies](store-copies.md) | Whole copies or erasure coding |
| [store-buffer-test](store-buffer-test.md) | An independent test of the store's buffer |
| [store-grants](store-grants.md) | Store nodes grant bytes, and workers write the shards |
| [store-life-cycle](store-life-cycle.md) | The life cycles of the store, its members and its titles |
| [store-overload](store-overload.md) | Congestion collapse of the store |
| [store-slow-nodes](store-slow-nodes.md) | When a store node is left out, and publishes beside saturating reads |
| [store-stragglers](store-stragglers.md) | Slow, silent and failing store nodes |
| [store-throughput](store-throughput.md) | Store throughput |
| [structure-first-step](structure-first-step.md) | Package boundaries, and one protocol number |
| [subtitles](subtitles.md) | Subtitle parsing, encodings and audio layouts |
| [table-snapshots](table-snapshots.md) | Snapshots as table files that resume |
| [taking-over-parts](taking-over-parts.md) | Slow parts, cost estimates, and the first seconds of a cluster |
| [timestamps-and-colour](timestamps-and-colour.md) | Any ordinary file: timestamps and colour |
| [title-reviews](title-reviews.md) | Which stored titles survive an upgrade |
| [title-search](title-search.md) | Browsing and searching 3 million names |
| [upgrades](upgrades.md) | Upgrades without reviews |
| [web-player](web-player.md) | The player: hls.js against segments that do not exist yet |
| [worker-overhead](worker-overhead.md) | What a worker spends besides encoding |
| [workloads](workloads.md) | Workloads and the viewer model |

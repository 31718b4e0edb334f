# Journal

One file for each key decision, with the options tried, their figures and the wrong guesses. [docs/](../docs) has the current figures.

Each `bugs/NAME.md` records one bug or suspicion: who found it, its cause, the fix or the failed attempts, its cost and its test.
The testers are models. [docs/known-issues.md](../docs/known-issues.md) lists the open bugs.
Some files describe features that [only abf16724 has](recovered-work.md#what-only-abf16724-has).

| File | Decision |
|---|---|
| [aac-layouts](aac-layouts.md) | How the channels of a raw AAC frame are found without a decoder |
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
| [bounded-buffer](bounded-buffer.md) | Values in entries, totals, merged packs and frees by address |
| [burned-subtitles](burned-subtitles.md) | PGS and VobSub as renditions, and the packets that a seek needs |
| [cheaper-encodes](cheaper-encodes.md) | Quantizers without look-ahead, and less deblocking |
| [cold-seek](cold-seek.md) | A cold seek faster than a bare ffmpeg process |
| [cold-tier](cold-tier.md) | Packs in object storage, their index, and who may delete them |
| [consensus-elections](consensus-elections.md) | Failover in under a second without spurious elections |
| [consensus-recovery](consensus-recovery.md) | Every start is a recovery |
| [cost-of-a-title](cost-of-a-title.md) | What a title in play costs gateways, workers and the store |
| [cost-of-fixes](cost-of-fixes.md) | Originals and encodes, compared with 15d1f199 |
| [delay-or-queue](delay-or-queue.md) | When a wait of remuxes limits newcomers to originals |
| [encode-cost](encode-cost.md) | The CPU cost of a viewer |
| [encode-test](encode-test.md) | An independent test of still pictures, source-size renditions and burned subtitles |
| [encrypted-delivery](encrypted-delivery.md) | HLS AES-128 for shared caches |
| [end-to-end-suite](end-to-end-suite.md) | Chance failures and the duration of the end-to-end suite |
| [fault-testing](fault-testing.md) | Checking the promises from outside |
| [fault-testing-life-cycle](fault-testing-life-cycle.md) | Checking the store's life cycle, real media and split segments |
| [faults-on-real-machines](faults-on-real-machines.md) | Power loss and partitions on real machines |
| [figures-of-c36299b](figures-of-c36299b.md) | The measured figures of c36299b and earlier releases |
| [film-archive](film-archive.md) | Films: their costs, and an estimate from the codec |
| [fleet-connections](fleet-connections.md) | Connections and heartbeats at 800 workers |
| [frame-grid](frame-grid.md) | Showing every frame at a constant output rate |
| [frame-grid-test](frame-grid-test.md) | An independent test of the frame grid, the packet index and the subtitle and audio fixes |
| [gateway-serving-path](gateway-serving-path.md) | The gateway's serving path |
| [gateway-state](gateway-state.md) | Gateway state: readiness, shared reads and versions |
| [gateway-test](gateway-test.md) | An independent test of worker subsets, moves between gateways and nginx's holds |
| [health](health.md) | Faulty workers, health and memory |
| [identity-provider](identity-provider.md) | JWKS, directories and revocations |
| [index-abort](index-abort.md) | One log index replaces abort records and incarnation numbers |
| [index-bundles](index-bundles.md) | Index pages in compressed bundles |
| [index-commit-cost](index-commit-cost.md) | The cost of a commit |
| [index-pass](index-pass.md) | One scan of a source, with a visitor for each fact |
| [inherited-parameter-sets](inherited-parameter-sets.md) | Parameter sets that a keyframe inherits |
| [job-checks](job-checks.md) | An independent check of jobs, required indexes and damaged titles |
| [jobs](jobs.md) | Durable jobs, and `--require-index` |
| [keys](keys.md) | Segment keys and the wrong-key check |
| [late-changes-test](late-changes-test.md) | An independent test of the recycled sealed copy, of late store changes, and of changed tests |
| [launcher](launcher.md) | What `playhead up` does with its data directory |
| [line-count](line-count.md) | The size of the code, what could be cut, and at what price |
| [load-generator](load-generator.md) | The load generator |
| [long-gop-fallback](long-gop-fallback.md) | Which long-GOP originals the default playlist lists |
| [long-preroll](long-preroll.md) | The tail on real sources: pre-roll, stragglers and bursts |
| [node-id-reuse](node-id-reuse.md) | Using the ID of a removed node again, and zones |
| [online-backup](online-backup.md) | Backup and restore of a running store |
| [online-backup-test](online-backup-test.md) | An independent test of the online backup, and of the compaction rule |
| [operator-tools](operator-tools.md) | Operator tools: warm, alerts and the caching proxy |
| [original-codecs](original-codecs.md) | Originals of more codecs, slides and MPEG-TS, and their fallback |
| [original-replacements](original-replacements.md) | Originals that cannot all be copied |
| [originals](originals.md) | Originals |
| [originals-benchmark](originals-benchmark.md) | The benchmark of originals |
| [originals-test](originals-test.md) | An independent test of pairs and the new originals |
| [package-test-races](package-test-races.md) | Finding the package tests that fail by chance |
| [packet-index](packet-index.md) | A packet index for MPEG-TS, M2TS, MPEG-PS and MXF |
| [packet-index-test](packet-index-test.md) | An independent test of the packet index |
| [paired-segments](paired-segments.md) | One call and one commit for a GOP and its audio |
| [parts-between-workers](parts-between-workers.md) | Parts between workers, and one list of healthy workers |
| [peak](peak.md) | The peak on one machine and on many, and where its time goes |
| [plain-use-seeks](plain-use-seeks.md) | Seeks on four cores: long GOPs, ProRes and live Matroska |
| [player-start](player-start.md) | The player: a faster start, and a seek bar with previews |
| [playlist-attributes](playlist-attributes.md) | Target duration, declared bandwidth and IDR identifiers |
| [policy-comparison](policy-comparison.md) | The policy against the baselines, in full |
| [preroll-decoding](preroll-decoding.md) | The speed of exact pre-roll decoding |
| [previews](previews.md) | Posters, thumbnails and the storyboard as single keyframes, and their rank |
| [probe-cost](probe-cost.md) | A probe in 0.25 s on one core |
| [promise-check](promise-check.md) | Independent check of direct shard writes, shared chunk reads and the resident encoder |
| [promise-checks](promise-checks.md) | Results of the chaos runs |
| [publish-gate](publish-gate.md) | One publish gate |
| [publish-gate-test](publish-gate-test.md) | Independent test of the publish gate, the index pass and the block digests |
| [purge-and-restore](purge-and-restore.md) | Which titles a purge selects, and one store after a partial restore |
| [random-access](random-access.md) | Random access must equal a decode from the start |
| [real-video-benchmark](real-video-benchmark.md) | Real video as the benchmark |
| [recovered-work](recovered-work.md) | What was kept of the work that CI refused, and the features that only abf16724 has |
| [reference-archive](reference-archive.md) | Sealed chunks in S3 as the benchmark, and every run on machines |
| [remux-cost](remux-cost.md) | The cost of a viewer of an original |
| [remux-tiers](remux-tiers.md) | Tiers for remuxes, and the prefetch |
| [resident-encoder](resident-encoder.md) | A resident encoder process |
| [restore-and-upgrade-test](restore-and-upgrade-test.md) | An independent test of restores, upgrades and the proxy |
| [restore-epochs](restore-epochs.md) | Epochs: no URL has other bytes after a restore |
| [round-check](round-check.md) | An independent check of every promise, on recorded real video under faults |
| [runs-on-32-cores](runs-on-32-cores.md) | Encodes, originals, films and the store on one large machine, with the failed runs |
| [s3-client](s3-client.md) | Retry budget, polls, changed ETags and instance roles |
| [saturation](saturation.md) | Admission when the store, a gateway or a scheduler is scarce |
| [scale-runs](scale-runs.md) | 50,000 viewers on real machines: following the bottleneck |
| [scans-and-index-claims](scans-and-index-claims.md) | Scans and index passes as claims |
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
| [source-size-rendition](source-size-rendition.md) | A top rendition at the size of the source |
| [split-encodes](split-encodes.md) | Splitting urgent segments across workers |
| [split-planner](split-planner.md) | Late arrivals, the planner of splits, and reserved multi-core workers |
| [stalled-titles](stalled-titles.md) | A bounded share for all stalled titles together |
| [stalls-and-failover](stalls-and-failover.md) | Why a stall outlasted itself, and when viewers leave a gateway |
| [start-audit](start-audit.md) | A start audits only what changed, and repairs use the spare capacity |
| [stock-players](stock-players.md) | Estimating the playhead of a stock player |
| [store](store.md) | The store: who writes the shards, and how they are found |
| [store-after-zone-return](store-after-zone-return.md) | Slow commits and "too few shards" after a zone returned |
| [store-at-full-size](store-at-full-size.md) | Three million titles under 25,000 publishes a second: the serial apply step |
| [store-buffer-test](store-buffer-test.md) | An independent test of the store's buffer |
| [store-copies](store-copies.md) | Whole copies or erasure coding |
| [store-grants](store-grants.md) | Store nodes grant bytes, and workers write the shards |
| [store-lagging-nodes](store-lagging-nodes.md) | Routing around store nodes that lag |
| [store-life-cycle](store-life-cycle.md) | The life cycles of the store, its members and its titles |
| [store-overload](store-overload.md) | Congestion collapse of the store |
| [store-slow-nodes](store-slow-nodes.md) | When a store node is left out, and publishes beside saturating reads |
| [store-stragglers](store-stragglers.md) | Slow, silent and failing store nodes |
| [store-test-margins](store-test-margins.md) | Why the store's tests in virtual time failed by chance |
| [store-throughput](store-throughput.md) | Store throughput |
| [structure-first-step](structure-first-step.md) | Package boundaries, and one protocol number |
| [subtitles](subtitles.md) | Subtitle parsing, encodings and audio layouts |
| [table-snapshots](table-snapshots.md) | Snapshots as table files that resume |
| [taking-over-parts](taking-over-parts.md) | Slow parts, cost estimates, and the first seconds of a cluster |
| [timestamps-and-colour](timestamps-and-colour.md) | Any ordinary file: timestamps and colour |
| [title-reviews](title-reviews.md) | Which stored titles survive an upgrade |
| [title-search](title-search.md) | Browsing and searching 3 million names |
| [transfer-window](transfer-window.md) | A gateway whose inbound link is full, and the limit that outlasted a stall |
| [trustworthy-ci](trustworthy-ci.md) | Why CI failed by chance, its report, and the cores of the tests |
| [unchanged-frames](unchanged-frames.md) | Repeating still pictures, and what limits the speed of a job |
| [upgrades](upgrades.md) | Upgrades without reviews |
| [version-life-cycle](version-life-cycle.md) | When a version ends, and the model test of that rule |
| [viewer-experience](viewer-experience.md) | Stage times, players' reports and a truthful status |
| [viewer-test](viewer-test.md) | An independent test of previews, chapters, embedding and reported experience |
| [web-player](web-player.md) | The player: hls.js against segments that do not exist yet |
| [where-time-goes](where-time-goes.md) | The table of the peak, with long titles |
| [worker-overhead](worker-overhead.md) | What a worker spends besides encoding |
| [workloads](workloads.md) | Workloads and the viewer model |
| [wrong-answers](wrong-answers.md) | An independent check of the wrong answers of c36299b against their tests |

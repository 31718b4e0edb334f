# Scheduling and leases: the design against the prior art

## The problem

The main number is the p99 wait for a must segment that is not ready, just below 90% load. Its limit is one encode.
Four facts shape the design.

1. The wait counts from the moment a segment enters the must window. A seek puts three segments there at once, so it
   needs three slots at once. In steady playback the wait is zero if the encode *ends* before the segment enters.
2. Look-ahead work fills every slot, so a seek never finds one idle.
3. A worker can have one slot, and there are several shards. No shard can own slots: with the default two shards and
   four workers, each would have two, and a seek needs three.
4. An encode takes 25 ms at one operating point and 1 s at the other. A 3 ms round trip is 12% of the first and 0.3% of
   the second.

## What the prior art does

The open-source on-demand transcoders (Jellyfin, Kyoo, go-vod, go-transcode, Stash) start an encoder for each playback or
file and let the kernel divide the CPU. None ranks one viewer's seek above another's look-ahead. The ideas below come from
deadline schedulers and work queues instead; they are cited from notes and memory, not from a new reading of the papers.

| Source | Taken | Not taken, and why |
|---|---|---|
| Earliest deadline first | One order for all tiers | Plain deadlines ignore cost: a 1080p segment takes three times as long as a 360p one, so the order is by slack |
| D-over, Locke's best effort | Decide at the latest start time | They drop late jobs. A late segment still has a viewer waiting, so it is delayed, never dropped |
| Sparrow | Bind work when a slot is free | At 25 ms that idles 12% of the fleet, so one claim is prefetched behind a short encode |
| Join-Idle-Queue, Timestone | Idle workers register and are pushed to; nothing polls an empty queue | Registration with one shard only, which strands idle slots |
| FOQS, Temporal | Merge the heads of all shards | A merging tier or root partition is one more hop and one more failure. Each worker merges for itself |
| Shepherd | Preempt only for much more urgent work | Killing the victim: an encoder can be suspended and loses nothing |
| Constant bandwidth server, mClock | A reservation for background work | Weights and limits for each class: only one class needs a floor |
| Leases, SQS | Short leases, renewed by heartbeat; a cap on attempts | A timeout for each claim: one heartbeat renews all of a worker's claims |
| Fencing tokens | Safety lies in the store | The tokens themselves: the store's put-if-absent makes a stale claim harmless |
| The Tail at Scale | Hedge before the lease ends, within a budget | |

## The design

**One number.** Slack is the time for which an encode can be delayed and still end before its segment enters a must
window. It is a duration, so workers can compare it across shards without clocks.

**Cursors, not segments.** The queue holds one cursor for each track of each viewer, at that viewer's first unclaimed
segment. Its size follows viewers. Demand merges lazily: the earliest cursor claims, and the others skip.

**The worker arbitrates.** Three ways to share single-slot workers among shards were considered on paper:

| Option | Verdict |
|---|---|
| Lend each slot to one shard and rebalance | Simple, but it loses pooling exactly where it matters (fact 3) |
| Every shard keeps a claim queued on every worker | Early binding: a claim waits behind a 2 s encode while other slots are free |
| Workers report the slack in each slot; shards push urgent work and workers pull the rest | Chosen |

A shard pushes a claim to a slot that is free or that the claim preempts. If another shard was first, the worker releases
the claim, which costs one round trip. A worker with a free slot asks the shard whose queue has the least slack. Around a
long encode the worker tells and polls all shards. Around a short one it does neither, because the news would be stale
on arrival and the message rate would grow with the number of shards.

**Leases.** A claim lasts while its worker sends heartbeats (every 100 ms, later 200 ms). After 400 ms of silence its urgent claims go
to other workers, and after 1.2 s all do. The worst case for a 720p segment is a pause at the end of a 1.2 s encode:
1.2 + 0.45 + 1.2 = 2.85 s, inside the 3 s promise. Silence is counted in ticks, so a node that was itself paused suspects
nobody. A wrong expiry costs one duplicate encode.

**No scheduler state survives, and none needs to.** Gateways restate demand with its age, workers restate their claims, and
the store says what is ready. A title is not scheduled before that snapshot has arrived.

The measurements are in [scheduling-policy.md](scheduling-policy.md) and [scheduler-throughput.md](scheduler-throughput.md).

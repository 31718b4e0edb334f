# 50,000 viewers on real machines: following the bottleneck

docs/performance.md has the set-up and the current figures. Every row here is one run. The worker's own overhead was the
first bottleneck, and has its own entry: [worker-overhead.md](worker-overhead.md).

## A cheap rehearsal at the full rate

Gateways, schedulers and the store do not care how long an encode takes, only how many there are. So the rehearsal ran 800
worker processes on 160 cores at a 3.3 to 3.5 ms cost, which gives the 35,000 publishes a second of 800 busy workers at
23 ms, on a third of the machines. 50,000 `scatter` viewers, 40 s, 4,096-byte segments:

| Change | Cold wait p50 | p99 | Late |
|---|---|---|---|
| None | 0.16 s | 0.41 s | 0 |
| Store on a faster file system (a 16 KB sync takes 0.4 ms instead of 1.2 ms) | 0.12 s | 0.36 s | 0 |
| That, and erasure coding instead of three copies | 0.18 s | 0.55 s | 26 |
| That file system, and 250 instead of 1,000 batches a second on each store stream (also a halved index cache) | 0.13 s | 0.46 s | 0 |

- **Wrong guess: the disk.** A publish took 70 ms at the median with either file system. A TCP handshake between two store
  nodes took 5 to 13 ms under load against 2 to 3 ms idle, and a cold segment needs about eight such round trips in a row.
  Each store node sent about 100 MB/s through a tunnel that carries about 150.
- **Erasure coding** moves a third fewer bytes, but a publish waits for all five nodes and a read for three. It lost.
- **Larger batches** cut the packets by 15% and gained nothing. Reverted.
- **p99 jumped to 1 or 2 s after 30 s** in the last two rows. The profile showed two periodic jobs: the orphan check looked up
  every new record (15% of the CPU), and recording 50,000 watched titles ran inside the serial apply step. The first now skips
  files whose bytes are all committed, and the second is paced. The 100 s run below has no such jump at 30, 60 or 90 s.
  One of two later rehearsals did, so another cause may remain.

## All-cold, at its real cost

800 workers on 115 machines of 8 cores, 23.5 ms cost, load 0.86:

| Segment size | Cold wait p50 | p99 | p99 of each 5 s once look-ahead has built up | Late |
|---|---|---|---|---|
| 4,096 bytes | 0.15 s | 0.73 s | 0.35 to 0.50 s | 0 of 2,720,059 |
| 256 bytes | 0.12 s | 0.33 s | 0.26 to 0.28 s | 0 of 1,908,886 |

So about half of the tail goes with the bytes between store nodes. The rows are not a clean pair: in the first, one store
node also lost 30% of its CPU to its host (16% in the second) and answered a handshake in 26 ms. Hedging did not avoid it,
because its delay follows the mean of all nodes and that node was only 2.5 times slower.

Not tried, in the order of their expected gain: workers that write the three copies themselves (4 transfers on store nodes
for each segment instead of 6.8); ranking store nodes by heartbeat round trip; publishing must segments through the leader,
which saves one round trip.

## 1,000 workers

At a 1 s cost, 1,000 workers ran as well as 100. They were then all killed and restarted within a second at a 23.5 ms cost,
for 62,500 viewers. The links of the store nodes stopped answering, the store lost its leader, and it committed nothing more
while it was watched, until everything was stopped about 90 s later. The viewers alone needed 36,000 publishes a second, so
overload is the likely trigger, but the mass restart was not ruled out. [store-overload.md](store-overload.md) is about why
it did not recover. That failure also cost the planned all-cold run on 800 single-core machines.

## The storm trace

`--storm-at` moves 30% of all viewers, and with them 30% of the cold ones, so the faults after a storm would have met a load
of about 0.7. The trace for the fault run takes the popular viewers from the trace with a storm and the cold viewers from the
same seed without one, and adds 354 viewers to make 15,000. Its load is 0.865.

# Every start is a recovery

## Problem
Raft assumes that a node keeps what it has acknowledged. A node with an empty or rolled-back disk can vote twice in a
term, or help to elect a leader that lacks a committed entry. For a put-if-absent index that means two versions of one
segment. A node cannot detect a rollback, so it has to treat every start as one.

## Options
Each rejected rule is kept as a planted bug in the simulation, which reports the violation shown.

| Rule for rejoining | Result |
|---|---|
| Start Raft on whatever the disk holds | Two different entries applied at one log index, on the first seed |
| Poll a majority and adopt its newest log | The same, within 40 seeds: an old disk and lagging peers look like a healthy majority |
| Poll all nodes for the term, without copying the log | The same, on the first seed |
| Remove the node and add it under a new ID | Not built: it needs a live quorum, and covers only losses that somebody noticed |
| **Barrier with a live quorum, otherwise a poll of all nodes** | No violation |

The price is availability: after quorum loss a bare majority serves reads, but does not commit until the other nodes
return or are declared lost.

## Decisions within the protocol
**One copy loop for both paths.** The first plan had a protocol for the barrier and another for the poll. But it is
always safe to copy from a log that is more up to date than one's own: a conflicting local entry can no longer be
committed. So a recovering node always polls, always copies from the best peer, and checks both end conditions after each
step. A follower that falls behind the compacted log uses the same loop, so Raft's own snapshot transfer is not needed.
That follower keeps its nonce and needs no barrier. Otherwise one dead node and one lagging node would stop a cluster of three.

**A poll has at least two rounds.** "At most f damaged disks" holds at each instant, but replies arrive over time. With
five nodes, X can get an empty reply from Y, then Y recovers, then Z loses its disk and replies too. If X, Y and Z were
the entry's quorum, X starts without it. So each reply carries its sender's nonce, and a new nonce starts a new round.
Random schedules did not find this in 200 seeds; a scripted one does.

**A reply waits for the disk.** The leader sends entries before it has synced them. If it answers from its durable log
at once, the poller can start below the match index that the leader remembers, and Raft panics with
`tocommit(6) is out of range`. This also needed a scripted schedule.

**"Lost" is local, durable and unanimous.** A declaration is needed exactly when nothing can be committed, so it cannot
be a log entry. Held in memory, it would have to be repeated after every restart. Trusted from one disk, an old disk
could revive it after the node has returned; a scripted schedule then applies two different entries. So all polled
nodes must agree, and a returning node needs replies from f+1 others, each of which has durably withdrawn it.

**No learners.** A new node copies the index as a recovering non-member. The configuration change carries its nonce and
is its barrier. With a separate barrier, growing from 3 to 4 with one node down would deadlock: the new quorum needs the
node that is waiting for it.

**No inference of commits after quorum loss.** An entry that a majority holds in its current term looks committed. With
one old disk in that majority it may have been overwritten since. Reads therefore stop at the highest commit index that
some node has synced. A majority [syncs it before a command is applied](bugs/newest-commits-after-quorum-loss.md).

**A damaged index does not discard the log.** Corruption is often found while another node copies a snapshot, which is
when one disk is already lost. The log holds the newest commits, so the two databases are quarantined separately.

**A full disk blocks writes.** Pebble panics when a write to its write-ahead log fails, which would be a crash loop.
Retrying in the file system layer turns a full disk into a slow one, which the protocol already handles.

## What the tests found
The first four came from the simulation's first runs, after the loopback tests had exercised the same code.

1. Removing a timed-out proposal from a submitted batch shifted the results, so a publisher got another key's entry.
2. The consensus directory's own directory entry was not synced, so a power loss could erase a vote.
3. An empty node could not reach members that were added after its `--peers` was written. Replies now carry addresses.
4. After growth, all nodes in an old `--peers` can be a minority. With empty disks they founded a second cluster. A node
   now waits 400 ms for a message from an existing cluster. A partition at that moment defeats this, so the manual says
   to extend `--peers`. A later review found that clients did not compare cluster IDs, so a running gateway or worker
   would have read from and published to the second cluster. Clients now pin the cluster ID, and the second cluster's
   nodes exit when the original leader reaches them. Pinning the first ID seen was rejected, because a node with a foreign
   disk reports its ID before it exits; only a node that can commit pins. A client that starts inside the partition still
   cannot tell the second cluster from a new installation. That needs an explicit command to create a cluster.
5. A power loss at every file operation of a snapshot install showed that pebble creates its manifest marker before the
   manifest's directory entry is synced. A file system that reorders the two leaves a database that cannot open.
   `database.markerOrderingFS` syncs between them.
6. At seed 6269, a lagging voter had never heard of a new member, so it refused to declare it lost, and the
   poll waited for ever. Polls now list the nodes that they wait for.
7. `TestDamagedFilesAreRebuiltFromPeers` once crashed in a compaction, on two keys with one sequence number. Pebble drops a damaged last
   record of its manifest as a torn write, and only records after the first hold the last sequence number. It then hides the keys of its
   tables and assigns their numbers again. `database.checkSequenceNumbers` now reports that as damage, so the node rebuilds from its peers.

One bit flipped in each byte of each file of a small log and index (28 s; the test keeps every 23rd byte) never
prevented a start and never changed data.

# The life cycles of the store, its members and its titles

## Problem
The store held under every minority fault, and failed around creation, growth, recovery and deletion. Each failure was
state that lived on one node, or that was inferred: "all disks are empty, so this is a new store", "this node is lost",
"this title has no recent watch record".

## Decisions
**Creation is a request.** `CreateCluster` is valid for 50 ms and is repeated by its caller, so a node never keeps a
permission to create that could fire after a later failed mount. `store init` fails on an existing store. An idempotent
one would end up in start-up scripts, and bring the fault back.

**A blank majority waits.** Two unmounted disks and a lagging third node are the same fault: the poll adopted the lagging
log and published second versions. Refusing while logs are *empty* does not work, because the nodes copy the survivor's log
at once and look normal after a restart. So the log has a durable `IsBlank` flag, which only a completed recovery clears.
A separate command to accept the loss was rejected: the operator has to purge the damaged titles anyway.

**Lost is recorded twice.** A purely replicated state cannot be set without a quorum, which is when it is needed. The local
declaration still serves the poll, and a voter commits it for placements. A node that was only paused is expelled and
starts a new incarnation, so that one command, `StartIncarnation`, ends the state.

**The fault tolerance is committed.** "f less the nodes that are repairing" gave 2 after growth from 3 to 7 with one node
still recoding, when the truth was 1. `CompleteRepair` now raises it, and removal waits for the same entry.

**A full node accepts a shard that replaces one at least as large.** P1 needs f + 1 nodes with space, so two new nodes
beside three full ones cannot publish until the old ones shrink, and they shrink only by being written to. Letting every
repair ignore the capacity would double a full store after a declaration. From an even N, one new node frees nothing (k
stays the same), so the advice says two.

**Epochs detect a restore.** Comparing applied indexes fails, because the restored store overtakes the client's, and terms
are used again too. Each term and incarnation starts an epoch, at 17 bytes in the index. Restarting the gateway in process
would have cleared every cache, but breaks connections; a reset event does not.

**Watch times.**

| Option | Result |
|---|---|
| Record sooner | A crash still loses the last interval |
| After a crash, treat every title as watched | With one crash a month, `--unwatched-for 720h` never selects anything |
| Commit before every snapshot | A commit on every play, and no reads without a quorum |
| **Commit first only if the record is over 12 minutes old; otherwise allow 30 minutes of lag after a restart** | Chosen. Without a quorum the title goes to a synced local file |

**Removed IDs are never reused.** Removal is then monotonic, so a poll can trust any disk's record of it.

**The retention policy is replicated.** As a flag, one node with an outdated list of pins would purge them once it led.

## What the simulation found
The operator in the simulation acts only on the text of the status. The first 400 seeds found nothing in the product.

| Seed | Finding |
|---|---|
| 1364 | With two nodes missing, the status kept advising the declaration that was already made |
| 2401 | A node of an abandoned history told a live node that it was superseded |
| 2498 | A node with an old disk ignored a leader that it had never heard of, and waited for an address that had changed |
| 2727 | A new node stopped polling removed peers, which alone knew the member's new address |
| 2381 | An emptied node copied the abandoned history back from a non-member, and finished its poll with replies that it had checked before the copy |
| 3821 | A snapshot that replaced an abandoned log left the commit index beyond the log |

Three failures were faults of the simulation, and were corrected there: it checked an abandoned node's replay of its own
log, it checked statuses that predated an accepted loss, and it took a lagging index for a completed removal (5008). The
planted bug "poll in one round" was masked by the blank-majority rule, so its schedule now uses old disks.

## Independent review of those corrections
By a model that wrote neither the store nor the simulation. Seeds 10000 to 10799 pass with the stricter checks.

| Change | Verdict |
|---|---|
| An abandoned node's replay is not checked | Right, but too wide: it lasted until the node voted, and a node serves reads earlier. The log and index are now checked at the first read. A first attempt forbade reads altogether, and failed on disks that had never diverged |
| Statuses that predate an accepted loss | Hid nothing, but disabled the check for the rest of the run. It now allows 1 s |
| A lagging index is no completed removal (5008) | Right: the condition became stricter |
| A restore never skips the only member (3901) | **Hid a violation.** The node served the abandoned history beside the running restored store, although the manual said that it exits. A node whose `--peers` are mostly removed or lost now gives them 1 s to answer. The case is drawn again, and is a scripted test |

That node cannot wait longer, because removed nodes are normally gone. The manual states the remaining limit.

## Growing a full store
The first test gave the new nodes unlimited capacity and published serially. Real processes of equal capacity showed more:

- Nodes checked a disk level up to 40 ms old, so a burst filled 900 KB nodes to 138%. They now count queued bytes, and stop at 97 to 121%,
  a few shards above the limit. Replacement shards still exceed it until the old ones are reclaimed (181% once).
- Copies put (f + 1)/N of all bytes on the average node, never less than half, so growth freed little, and the moves of copies
  filled nodes again before their space was reclaimed. Better balancing cannot pass that bound. While a membership change
  is being repaired and a node is above 80%, small segments are now coded. They then cost k reads. Waiting for that only while a node
  was full let one growth return with the new node empty, because reclaimed uploads had left the others at 90%.
- From 4 to 5 nodes, copies need 120% of each node, and full nodes leave no room to code them. The wait now fails with the advice.
- A scan that read an entry recoded since then reported destroyed segments. It now looks the entry up again.

New 30 KB segments that fitted after the growth, in single runs:

| Capacity | Version | 3 to 4 | 3 to 5 | 3 to 6 | 4 to 6 | 4 to 5 |
|---|---|---|---|---|---|---|
| 900 KB | Before | 1 | 17; in another run `store add` hung | Hung | | |
| 900 KB | After | 29 | 20 | 21 | | |
| 50 MB | Before | 825 | 262 | 738 | 26 | Hung |
| 50 MB | After | 1,409 | 1,305 | 1,546 | 1,283 | Fails with the advice |

## Open
Under heavy disk load, the retention test once purged one title too many. The likely cause is the space of uploads that a straggler
had failed, which is now reclaimed first. Segments that await a recode still count at their larger size.

Repairs do not yield to publishes. Running them through a congestion window takes ten lines, but six chaos runs on a
machine with a load average of up to 90 gave no usable comparison, so it was not kept.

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

## Open
Seed 3901 restored a backup of three nodes while leaving out the one node that the store had since been shrunk to. That
node is a whole store, and continued. The simulation no longer draws this, and the manual says to replace every directory.

Repairs do not yield to publishes. Running them through a congestion window takes ten lines, but six chaos runs on a
machine with a load average of up to 90 gave no usable comparison, so it was not kept.

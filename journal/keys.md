# Segment keys and the wrong-key check

## Nonces

At 25,000 encodes a second, one AES-GCM key reaches its limit of 2^32 random nonces in two days. A nonce derived from the segment's
key repeats when two workers encode one segment to different bytes, which hedging does on purpose. A counter needs durable state on
800 workers.

XChaCha20-Poly1305 with a random nonce and AES-GCM with a key derived for each object from a 192-bit salt both remove the limit. The
second keeps hardware AES. Sealing an empty object, derivation included, takes 3.7 microseconds, and 750 KB takes 0.66 ms
(`BenchmarkSeal`, one run on a loaded machine).

## How a node knows that its key is wrong

A worker with the wrong segment key publishes objects that no gateway can open, under keys that are write-once. A worker with the wrong
identity fails good titles with a permanent error. Neither can tell from its own files.

| Option | Why not |
|---|---|
| Try the first few titles at start | One foreign title, or a source with only foreign encrypted titles, would stop every worker |
| Compare fingerprints at the scheduler | Soft state: a cluster restarted whole with the wrong key agrees with itself |
| One sealed check object in the store | Cannot express a second key, so it fails after a rotation |
| **An append-only list of fingerprints in the store** | Chosen. Consecutive put-if-absent objects also settle a race between first starts |

Segment keys are recorded at start. Identities are recorded only once they have decrypted a title, together with that title. Otherwise a
mistake on the very first start would lock out the right key. The title also ends the requirement: a worker without the identity
passes if it can open that title, or if the title is gone. The weakness is that one title stands for all titles of its key.

That left a new cluster with the wrong identity running, and failing every title. So a worker none of whose identities is recorded also
tries the first 100 titles, and stops only if all of them need another key. One plain or decryptable title passes, which avoids
the objection in the table.

`up` used to create `segment.keys` whenever it was absent. After a loss the nodes then stopped with `wrong key`, and a new file stood
where the backup belonged. It now creates the file only for a new store.

A worker waits for the check. A gateway runs it in the background, because it seals nothing and should serve committed segments while
the store has no quorum. Running nodes do not repeat the check: a key promoted too early would then stop every gateway at once.

`purge --unwatched-for` would select the list as an unwatched title, so it skips it.

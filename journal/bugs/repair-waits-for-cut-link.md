# A follower that was cut from the other follower never completed its repair

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** a replaced node of three stayed "repairing (100%)" for as long as its link to the other follower was down.
- **Cause:** a repair read the shards only from their holders, and it needs k = 2 of them. Clients already fall back to a relay.
- **Fix:** after such a failure the repair asks a node that reports the missing holder as reachable, and checks the digest. The relay reads at the priority of repairs.
  A holder that no node reaches causes no relay request.
- **Cost:** one read barrier and one more transfer for each relayed object.
- **Not changed:** a node that starts during the cut stays `recovering`, because its [recovery](../../docs/consensus.md#recovery) needs replies from a quorum of other nodes. Status names that link.
- **Test:** `TestFollowerRepairsAcrossACutLink`.

# Reads starved the repair of a replaced disk

**Found by:** an independent tester (a model) of heavy load.

**Symptom:** With 50 Mbit/s links saturated by 216 readers, 21 to 64 of 200 segments were repaired in 60 s.

**Cause:** Grants had strict priorities. A repair's 10 s timeout also included the wait for its own node's grant, so it could
expire just after getting it.

**Fix:** Each 8 bytes of other grants earn the repairs 1 byte, in both directions, which the peers spend in turn. The timeout
begins at the grant. The same run now repairs 2 segments a second throughout: 126 and 155 in 60 s.

**Failed attempt:** Four concurrent repairs on an otherwise unused link gave 2.4 a second instead of 2.1, and were dropped.
One read takes 0.47 s in that link's queue.

**Cost:** Up to a ninth of a saturated link while repairs, verifications or moves wait.

**Test:** `TestRepairsOfEachPeerGetAShareOfASaturatedLink`.

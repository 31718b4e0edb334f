# One node with hanging disk reads made ready segments fail

**Found by:** an independent tester (a model) of the store.

**Symptom:** Up to 43 of 400 fetches answered 503 after 8 s, while the other nodes were idle.

**Cause:** The hung reads held their grants, so the node reported a queue. Clients take that for load, and replaced only two
calls a second.

**Fix:** A node announces when one of its disk reads is 0.5 s old. Clients then ask it last, and replace their calls to it
without credit.

**Cost:** If all disks stall at once, reads go to all holders instead of k.

**Test:** `TestNodeWhoseReadsHangIsUnhealthyAndAvoided`.

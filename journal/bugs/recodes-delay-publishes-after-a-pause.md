# Recodes delayed the publishes that a paused node had interrupted

- **Found by** a developer (a model): `TestBadFollowerIsLeftOutQuicklyAndIncludedAgain` failed once, with a publish of exactly its limit of 800 ms.
- **Symptom:** in virtual time, the slowest publish after the pause of a follower took 600 to 800 ms in 13 runs, and the median stayed at 210 to 240 ms instead of 70 ms.
- **Cause:** recodes that only save space start only while all nodes are available, but the 64 that each node had started continued. They were degraded again,
  and shared the links with the publishes that had to repeat their shards.
- **Attempt, not kept:** postponing only those that still waited for a grant lowered the median, but left maxima of 510 to 795 ms in 15 runs.
- **Fix:** such a recode is cancelled and queued again once an active node is unavailable. The maxima of 25 runs are 475 to 700 ms. Repairs that restore durability continue.
- **Cost:** the shards of a cancelled recode are reclaimed like those of a failed publish.
- **Test:** that test, which now also limits the median.

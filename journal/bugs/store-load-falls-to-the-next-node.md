# The load of an absent store node fell to its successor

- **Found by** a model that read the code for feedback loops.
- **Symptom:** with three adjacent nodes of nine cut off, the next one took 1,974 of 4,665 commits.
- **Cause:** commits, look-ups, copies and cold moves used the members in rotation.
- **Fix:** `placement.OrderByKey` keeps the first node of each key, so stored copies are found as before, and shuffles the others by the key.
- **Cost:** while the first node is absent, a read of a copy that an earlier release has placed can take a second round trip.
- **Tests:** `TestKeysOfMembersThatAreLeftOutSpreadEvenly` and `TestCommitsOfALostZoneSpreadEvenlyAndItsReturnDelaysNone`.

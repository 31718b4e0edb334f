# Brief delays of the store made newcomers wait on an idle cluster

**Found by** a tester (a model), on real processes.

**Symptom.** After three delays of 0.3 s for 4 s, 17 to 42 of 144 newcomers waited over 3 s, at 4% load.

**Cause.** The meter took the rate of slow seconds for the capacity, and that rate was the offered load.

**Fix.** Only a rise that surplus starts explain sets a limit: see [the rule](../delay-or-queue.md#the-second-rule). None of the 144 then waited.

**Tests.** `TestRepeatedBriefDelaysDeferNoNewcomerOnAnIdleCluster`, `TestAVaryingLatencyDefersFewNewcomers`, `TestASourceThatBecomesASecondSlowerDefersFewNewcomers`, `TestTheMovedViewersOfALostZoneAreNoSurge`.

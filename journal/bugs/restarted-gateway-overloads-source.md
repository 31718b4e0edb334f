# A gateway that restarted during an overload admitted too many

**Found by** a tester (a model), on real processes.

**Symptom.** Playing viewers rebuffered 23 to 39% from then on.

**Cause.** The new meter knew no capacity, counted only its own calls, and took the standing queue for the base latency.

**Fix.** Gateways [add up their calls](../delay-or-queue.md#the-second-rule), and a new one takes the estimate from a scheduler. Rebuffering was then 0.0%.

**Tests.** `TestRestartedGatewaysKeepTheLimitOfAnOverload`, `TestANewMeterAdmitsNobodyToAResourceThatItsPeersHaveFilled`.

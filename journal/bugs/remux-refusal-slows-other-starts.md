# A wait for remuxes slowed all starts of a gateway

**Found by** a reviewer (a model), by reading.

**Symptom.** While newcomers waited for the source, the gateway limited the growth of all sessions and filtered its connections.

**Cause.** All refusals shared one retry time, which the gateway took for its own saturation.

**Fix.** Only the gateway's own limits have those effects. The steps of an admission also share 0.3 s of real time, instead of 0.4 s of sleeps.

**Tests.** `TestAWaitForRemuxesSlowsNoOtherStart`, `TestAllStepsOfAnAdmissionShareOnePacingTime`.

# A restarted gateway took playing viewers for newcomers

**Found by** a tester (a model), on real processes.

**Symptom.** In a rolling restart during an overload, 74 to 133 of about 200 playing viewers got `waiting`. So did a viewer who started just before the cut of its zone.

**Cause.** Schedulers relayed announcements and kept none. A session was announced only up to 0.35 s after its first segment.

**Fix.** Every scheduler retains the announcements for 2 minutes and sends them to a gateway that connects, and gateways repeat theirs to a scheduler that returns. A session is announced at its admission.
It may also use the margin of a gateway's outbound link. None of 217 was then refused. The cost: a gateway listens up to 0.5 s later.

**Tests.** `TestARestartedGatewayLearnsTheSessionsAndTheCapacity`, `TestEverySchedulerLearnsAnAnnouncedSessionAndOneRelaysIt`, `TestOnlyAdmittedSessionsAreKnownToOtherGateways`, `TestAMovedSessionMayUseTheMarginOfTheLink`.

# The Go client's health checks multiply the load of a slow gateway

**Found** in the peak on one machine: once waits grew, the generators took three times their CPU time, and never caught up.

**Cause.** Each call that had no answer for 0.25 s sent its own health checks, to its gateway and then to the others, and cancelled them when it ended. That closed their connections.
A stalled viewer has up to twelve open calls, so a delay multiplied its requests and connections, which prolonged the delay.

**Fix.** The concurrent calls of a client share one comparison of the gateways, which the end of a call does not cancel. A check can thus outlast its call by about a second.

**Test.** `TestConcurrentCallsToASlowGatewayShareTheirHealthChecks`: twelve calls of 8 s sent 168 checks, and now fewer than 20.

**A bug of the fix.** A comparison's key was the client's address, and nothing kept that client alive. A new client at the same address could join the comparison of a collected one.
`TestViewersOfALostZoneSpreadEvenlyWithoutTryingSilentGatewaysInTurn` failed in 7 of 596 runs, with two calls of a viewer on different gateways. The result now holds the client, and 0 of 714 failed.

# A lost link between a gateway and a scheduler charged sessions twice

- **Found by** an independent tester (a model) of promises.
- **Symptom:** at 80% load, a viewer who pressed play 3 s into the fault waited 13.8 s.
- **Cause:** the gateway moved its sessions after 0.6 s. The old scheduler charged them for 13 s, and another gateway relayed that sum.
- **Fix:** a scheduler stops charging a gateway's sessions after 0.5 s of silence, or when its stream ends. Their next statement restores the charge.
- **Cost:** none measured. Under overload the charges stay as before, so that newcomers cannot replace the viewers of a failed gateway.
- **Test:** `TestTheSessionsOfALostGatewayStayChargedOnlyUnderOverload` in internal/scheduler/dispatch.

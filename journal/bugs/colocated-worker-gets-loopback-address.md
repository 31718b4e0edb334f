# A worker on a scheduler's machine was announced as 127.0.0.1

- **Found by** an independent tester (a model).
- **Symptom:** with Debian's `/etc/hosts`, other workers asked themselves for its parts, and 9 of 30 seeks were late at 60% load.
- **Cause:** a scheduler announces the origin of a node's connection, which is loopback if the machine's name resolves to 127.0.1.1.
- **Fix:** for a loopback origin, the scheduler announces the address at which other machines have dialled it. Workers that registered
  before the first of them reconnect once. Gateways' peer addresses follow the same rule.
- **Cost:** that one reconnection; not measured.
- **Test:** `TestANodeOnTheSchedulersMachineGetsTheAddressThatOtherMachinesDial` in internal/scheduler.

# Status reported a worker for an hour after its replacement

- **Found by** a model that read the journal's limits, and then reproduced it on separate processes.
- **Symptom:** a worker was killed, and its replacement started while the only scheduler was down. Health stayed `degraded`. It is now `healthy`.
- **Cause:** every node looks new to a restarted scheduler, so none replaced a departure that the gateways restated.
- **Fix:** a departure states how many nodes of its role the scheduler knew. Each node beyond that count replaces one, for gateways too.
  If only the other worker restarts during the outage, the notice stays.
- **Rejected:** the nodes' start times. A worker that restarts together with the scheduler would hide a dead one.
- **Cost:** an optional JSON field. Of several departures the latest is removed, whatever its host.
- **Test:** `TestANodeThatStartsDuringASchedulerOutageReplacesADeparture`.

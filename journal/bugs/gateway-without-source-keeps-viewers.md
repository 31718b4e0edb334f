# A gateway without the source gave no signal to use another

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with its packets to S3 dropped, a gateway answered new titles with plain `busy`, while another opened them.
- **Cause:** a failure of the source counted as an outage for all gateways.
- **Fix:** such failures are `isolated` once the gateway's own test of the source fails, and the schedulers have listed a healthy gateway for 8 s more.
- **Cost:** in the tester's case, the first `isolated` response came after 24 s. During a source outage, each gateway requests the schedulers' status once a second.
- **Tests:** `TestAnUnreadableSourceIsolatesAGatewayOnlyBesideAHealthyOne` and `TestNewTitlesLeaveAGatewayThatAloneLacksTheSource`.

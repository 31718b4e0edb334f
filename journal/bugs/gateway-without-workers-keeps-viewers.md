# A gateway that reached no worker kept its viewers of originals

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with its packets to the workers dropped, a gateway answered plain `busy` after 8 s, accepted the must window, and was `healthy`.
- **Cause:** only the choice of the default playlist considered the workers, and a connection shows dropped packets only after its keepalive timeout.
- **Fix:** a gateway pings up to three workers when none has responded for 0.4 s. After 1.5 s without any response, while a scheduler has workers, requests
  that need a remux are `isolated`, and windows with a copied track are `busy`. Status names the gateway for 10 s after each such refusal.
  A stock player stays held unless the gateway knows that it has an alternative. `/readyz` stays 200, because encoded tracks still play.
- **Cost:** up to 8 small calls a second for each gateway without remuxes.
- **Tests:** `TestViewersOfOriginalsLeaveAGatewayThatReachesNoWorker` and `TestContactIsLostOnlyWhileListedWorkersAreSilent`.

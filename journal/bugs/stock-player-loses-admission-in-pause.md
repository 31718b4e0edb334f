# A paused stock player lost its admission

- **Found by** an independent tester (a model) of promises.
- **Symptom:** under overload, a player that resumed after 45 s queued behind viewers who had never played.
- **Cause:** a paused stock player sends nothing. The gateway removed its session after 30 s, and with it the record that it had played.
- **Fix:** the gateway keeps the hash of a removed session that had played, unless it was deleted or suspended. It returns as one that has
  played, which a scheduler admits while the admitted sessions fit, and a saturated gateway starts at once.
- **Cost:** up to about 500,000 hashes for each gateway, for one to two hours.
- **Open:** a player that resumes on another gateway, at a missing segment, is still a newcomer. On the real programs it still waited after 30 s, and played
  after 0.4 s on its own gateway. `TestAPausedStockPlayerResumesOnAnotherGatewayAsOneThatHasPlayed` is an expected failure. No fix was tried.
- **Test:** `TestAPausedPlayerResumesAsOneThatHasPlayed` in internal/gateway/sessions.

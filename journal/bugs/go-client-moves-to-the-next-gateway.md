# The Go client moved to the next gateway, and moved after a pause of all

- **Found by** a model that read the code for feedback loops.
- **Symptom:** after an error or an isolated response, all viewers of a gateway went to the next of the list, and waited 1 s there if that was silent too.
  When two gateways paused for 1 s and resumed 0.3 s apart, 300 of 1,000 viewers moved. With a third of 12 gateways silent, a move took up to 1.3 s.
- **Cause:** the next gateway was index + 1. A health check that had timed out during the pause counted against the gateway, and a readiness check that ended after the pause counted for another.
- **Fix:** each `Client` has its own random order, so its concurrent calls choose the same gateway. It checks `/readyz` in that order, one every 50 ms, before it calls.
  The health check of the silent gateway stays open, and the call moves only if that is still unanswered 0.35 to 1 s after another gateway has answered.
  The two checks overlap, so a move takes 0.75 s, and 50 ms more for each silent candidate.
- **Cost:** the first health check of a held request comes after 0.25 s instead of 0.4 s. A move after an error takes one more round trip.
- **Tests:** client/spread_test.go, in virtual time.

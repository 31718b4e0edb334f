# One slow answer before an outage delayed every idle title

- **Found by** a tester (a model) of the fix in [deleted-title-served-from-distant-source.md](deleted-title-served-from-distant-source.md), on real processes.
- **Symptom:** S3 answered in 1.8 s for a few seconds, and then hung. For the whole outage, the first request for each idle title took 5.7 s instead of 1 s.
- **Cause:** a request's timeout is twice the delay of the last answer, and no answer arrives in an outage.
- **Fix:** that delay does not count while the gateway's health check of the source fails.
- **Not chosen:** resetting the delay after a timeout. The first look-up after an outage would then serve a title that was deleted from a distant source.
- **Cost:** a source with a latency over 1 s cannot show a deletion to the first request for an idle title until the health check passes, which runs every 5 s.
- **Left:** the longer timeout applies for the first 5 to 10 s of an outage.
- **Test:** `TestSlowAnswerExtendsNoTimeoutDuringAnOutage` in internal/gateway/sourcestate.

# A hang of the source froze search results for ten times as long

- **Found by** an independent tester (a model) of clients.
- **Symptom:** after a hang of 10 s, a renamed title kept its old name for 101 s.
- **Cause:** the interval between scans followed the duration of the last one, hang included.
- **Fix:** that duration counts as at most twice the previous one.
- **Cost:** a catalog that grows suddenly is scanned a few times too early.
- **Test:** `TestHungScanDoesNotDelayTheNextOne` in internal/gateway/titleindex.

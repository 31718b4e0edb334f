# A delayed statement with sequence 0 undid a later seek

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a statement with `sequence` 0 was accepted after one with 1.
- **Cause:** 0 also stood for an absent member.
- **Fix:** the gateway tells the two apart when it decodes a statement.
- **Cost:** none.
- **Test:** `TestSequenceZeroIsOrderedButAnAbsentOneIsNot` in internal/gateway/httpapi.

# A 30 s pause ended a stock player's 90 s hold

- **Found by** an independent tester (a model) of clients.
- **Symptom:** after a pause of 33 s, a request for a missing segment got `busy` after 8 s.
- **Cause, fix, cost and test:** those of [bug-stock-session-is-forgotten](stock-session-is-forgotten.md).

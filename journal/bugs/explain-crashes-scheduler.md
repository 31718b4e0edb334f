# `GET /v1/explain` crashed every scheduler

- **Found by** an independent tester (a model) of clients.
- **Symptom:** with two viewers on each of 12 titles, both schedulers exited within 48 requests.
- **Cause, fix, cost and test:** those of [bug-explain-crashes-schedulers](explain-crashes-schedulers.md).

# `playhead up` could give its `--listen` port to another node

- **Found by** an independent tester (a model).
- **Symptoms:** with a port from 10000 to 31999, an occasional start failed with `address already in use`.
- **Cause:** the gateways' fixed ports were not reserved, and the other nodes draw theirs from that range.
- **Fix:** they are reserved before any port is drawn.
- **Tests:** `TestNoOtherNodeCanGetTheFixedPortOfAGateway`.

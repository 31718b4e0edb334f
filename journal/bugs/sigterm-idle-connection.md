# One idle TCP connection delayed SIGTERM by 120 s

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a gateway and a worker exited 119 s after SIGTERM.
- **Cause:** `grpc.Server.Stop` waits for connections in their handshake, whose default timeout is 120 s.
- **Fix:** `rpc.Serve`, which all roles use, closes such connections when it stops. A handshake may take 20 s. A timeout of a few seconds
  alone was rejected: it would add to the drain, and fail handshakes under load.
- **Cost:** one timer for each accepted connection; not measured.
- **Test:** `TestServeDoesNotWaitForAConnectionWithoutAHandshake` in internal/rpc.

# No worker or gateway became ready while the store served only reads

- **Found by** an independent tester (a model) of the core.
- **Symptom:** after a crash of all nodes, with one store node down, digest-only originals answered 503, and gateways failed `/readyz`.
- **Cause:** a worker's key check found the end of its records with a read barrier, which needs a commit. A gateway waited for a node that can commit.
- **Fix:** while the store cannot commit, the check ends at the first record that a majority lacks. A worker with a key that is not yet recorded still waits.
  A gateway is also ready if a majority of the store runs and waits for the other members.
- **Failed attempt:** accepting one node's answer. An independent tester (a model) started a worker with a retired key beside an isolated node:
  `TestKeyCheckAcceptsNoMissFromAnIsolatedNode`.
- **Cost:** one more look-up for each key record at a worker's start.
- **Test:** `TestWorkerAndGatewayStartWhileTheStoreServesOnlyReads` in e2e.

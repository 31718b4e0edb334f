# A hung mount held every worker slot

- **Found by** an independent tester (a model) of sources.
- **Symptom:** four viewers of one title on a hung mount made healthy segments answer 503 after 16 s.
- **Cause:** `directoryStore` ignored its context, and had no timeout.
- **Fix:** `callGuard` runs each call on its own goroutine and buffer. The caller returns when its context ends, or after 10 s (6
  s for a listing). After 1 s, the directories above the name are probed with `statfs`; one that is silent for 3 s fails
  everything below it. While a call that timed out blocks, later ones fail at once and take no thread. That holds for one
  mount ID, since a call never ends after `umount -l`. Times are counted in ticks, so a paused process has no timeouts.
- **Cost:** a goroutine and a copy for each read; not measured. A disk that needs over 10 s to spin up fails the first attempt.
- **Test:** `TestHungMountFailsOnlyItsOwnFilesUntilItIsUnmounted` and two others in
  internal/source/objectstore/directory_guard_test.go, on a simulated file system.

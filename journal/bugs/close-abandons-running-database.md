# `Close` returned during a disk stall, and left Pebble running

- **Found by** a reviewer (a model), as one way for a test binary to die. [Another](replaced-process-crashes-successor.md) had ended the one in CI.
- **Cause:** `Node.Close` gave up after 3 s. A test then deleted the directory, and Pebble panicked in `rotateWAL` once the stall had ended.
- **Fix:** only a node that owns its process, and exits afterwards, sets that timeout. Every other caller waits.
- **EMFILE** in the same place was a panic too, or a failed flush. The index now waits for a descriptor, as it does for free space, and logs the cause.
  A real node with EMFILE injected into every `openat` for some seconds stayed up and served the same bytes, as 15d1f199 did in that one run.
- **EIO** in a sync of the write-ahead log ends the node with status 2 and `pebble: fatal commit error: input/output error`, and the other two nodes served the same bytes.
  That stays: after a failed sync the kernel may have dropped the pages, so the node must recover before it acknowledges again.
- **Memory:** the subprocesses of the tests in virtual time took 37 GiB together. They now share permits for half of the machine's memory.
- **Tests:** `TestDirectoryCanBeDeletedAfterACloseThatOutlastsADiskStall` ends the binary with that panic without the fix. `TestNodeWaitsForAFileDescriptor` fails without it.

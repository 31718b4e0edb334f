# A burst of requests for a hung mount took every thread of the source

- **Found by** an independent tester (a model) of sources.
- **Symptom:** after 3,000 listings of different names below a hung FUSE mount, the gateway had 2,058 threads, and healthy titles answered 503.
- **Cause:** all calls shared one limit, and the guard recognized a hung mount only after a second. Links to it were never recognized.
- **Fix:** a call looks up its path element by element, and holds a permit of the mount, directory and file at which it is. Each takes
  at most as many permits as it leaves free. Stalls belong to a mount ID, so a lazy unmount needs no special case. The same burst now leaves 104 threads.
- **Cost:** one more `lstat` for each element of a name, and one `poll` for each call. A flood of unknown titles on three loaded cores got
  56,000 and 96,000 answers in 25 s, against about 125,000 before. One file has at most 64 concurrent reads.
- **Test:** `TestBurstOnAHungMountLeavesThreadsForOtherFiles` and `TestHungDirectoryLeavesThreadsForTheRestOfItsMount` in
  internal/source/objectstore, on a simulated file system. A real FUSE mount was tried by script only.

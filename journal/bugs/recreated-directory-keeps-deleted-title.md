# Titles stayed served after `rm -r course && mkdir course`

- **Found by** an independent tester (a model) of sources.
- **Symptom:** the deleted titles answered 200 without end.
- **Cause:** a directory that has never held a file counts as a bare mount point.
- **Fix:** a node remembers, for each directory, the mount on which it last found a file. If the empty directory is on that same
  mount, no unmount explains it, and the title counts as deleted. Birth times cannot decide it, because mount points are often
  recreated at boot.
- **Cost:** one `statx` for each look-up, and up to 100,000 names in memory.
- **Test:** `TestRecreatedDirectoryDiffersFromUnmountedOne` in internal/source/objectstore.

It remains for a gateway that has not seen a title of that directory since its start, unless another gateway has recorded the
deletion: the two states are then identical. `purge`, the second step of a takedown, removes the segments in any case.

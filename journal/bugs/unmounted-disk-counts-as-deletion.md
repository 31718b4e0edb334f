# An unmounted disk counted as the deletion of its titles

- **Found by** an independent tester (a model) of sources.
- **Symptom:** ready segments answered 404, and gateways recorded the deletion, if the mount point held or had held a file or a directory,
  was removed, got another disk, or was reached through a link. The same held for the source directory.
- **Cause:** a missing file counted as deleted unless the nearest directory looked unused. Nothing knew that a disk had been there.
- **Fix:** a gateway that finds a title notes every mount on its path, through links and for end chunks too: mount point, type, root and,
  where the disk stores one, the file system ID. It keeps them in memory, and in `TrackMounts` of the version (JSON, format 1) for
  restarts and other gateways. A missing title is deleted only if all are mounted before and after the look-up. Subtitle
  files are unknown, not removed, while their title is missing.
- **Rejected:** mount IDs and device numbers change at each mount. Directory times fail for mount points that are created at boot.
- **Faults of the first fix,** found by an independent tester (a model): it listed the store for each 404, so a flood of unknown titles failed
  healthy ones, and a deleted title was served after a loss of quorum. A log of all recorded mounts, which gateways cache, now spares the listing
  while all are mounted, and at most 64 run at once. A former host name's record hid deletions; a later one for the same mount points now replaces it.
- **Cost:** one small object for each played title that is not on `/`. While a logged mount is missing, a 404 takes 3 ms instead of 1 ms. Without the store, an unknown
  title answers `busy`. A title stays served until `purge` if its disk is gone for good, or if it moved to another
  disk and was deleted with no request in between. A title of an earlier release has only the old rule until its first request.
- **Test:** `TestUnmountedDiskIsNoDeletion`, `TestDiskOfAFormerHostNameHidesNoDeletion` and `TestDeletionShowsWhileTheStoreCannotCommit` in
  e2e, and `TestLinkIntoABareMountPointIsNoDeletion` in internal/source/objectstore.

# `seal --force` made a chunked title unreadable for its owner

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** run by root with umask 077, it exited 0. The new chunks were root's, with mode 0600, and the old ones were deleted.
- **Cause:** a file took owner and mode only from a file of the same name, and chunks always have new names.
- **Fix:** they take owner, mode and ACL from the manifest that they replace. A new chunk directory gets its owner, and is searchable for its readers.
  It keeps the setgid bit and gets the group's write permission, which the first fix dropped, as a tester (a model) found.
- **Cost:** none measured.
- **Test:** `TestNewChunksGetTheModeOfTheReplacedManifest` and `TestNewChunkDirectoryStaysWritableForTheGroup` in e2e.

# A title that was deleted from a replaced disk was served while the store could not commit

- **Found by** an independent tester (a model) of the fix in unmounted-disk-counts-as-deletion.md, which caused it.
- **Symptom:** ready segments answered 200 after 50 s, on a gateway that had restarted beside two of three store nodes. They also did after
  the store had recovered, if the disk had been replaced during the outage.
- **Cause:** the old disk stays in the mount log, so each missing title needs a listing, which needs a commit. And a gateway required the
  recorded mounts as well as those that it had seen since.
- **Fix:** if the listing fails, the gateway reads the records of the requested version, which works wherever its segments can be read. What
  it has seen replaces the records that existed by then, and a later record of its host replaces that. Both runs gave 404 within 1 s.
- **Cost:** none measured. While the store cannot commit, a replaced, superseded or subtitle version proves nothing about the title's disk. A
  restarted gateway refuses it only after a request for the current version.
- **Test:** `TestDeletionFromAReplacedDiskShowsWhileTheStoreCannotCommit` and `TestDeletionShowsOnAGatewayThatSawOnlyTheReplacedDisk` in e2e.

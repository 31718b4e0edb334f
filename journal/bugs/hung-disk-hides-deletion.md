# A hung disk hid deletions on the other disks

- **Found by** an independent tester (a model) of the fix in unmounted-disk-counts-as-deletion.md, which caused it.
- **Symptom:** a title that was deleted from a healthy disk still answered 200 after 50 s. After 300 requests for unknown titles there, an
  intact title of that disk answered 502.
- **Cause:** each missing title made the gateway call `statfs` on every logged mount, and the blocked threads counted against the healthy disk.
- **Fix:** the mount table decides first. Only the comparison of a stored file system ID accesses a mount, and it counts against that mount.
  If the logged mounts take 250 ms, the title's own records decide. The same run gave 404 after 9 s, and 200 for the intact title.
- **Cost:** while a logged mount is missing or cannot be checked, unknown titles beyond 64 at once answer `busy`, as before.
- **Test:** `TestHungDiskIsReportedAndHidesNoDeletionOnAnother` in e2e. It uses FUSE, which stores no ID. A hung file system with an ID was not tried.

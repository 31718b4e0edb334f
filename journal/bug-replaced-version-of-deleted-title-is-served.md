# Without a quorum, other versions of a deleted title are served (open)

- **Found by** the developers (models), as a remainder of the fix in 9948c48.
- **Symptom:** while the store has no quorum, a restarted gateway serves ready segments of replaced, superseded or subtitle versions of a deleted title,
  until it gets a request for the current version. A logged mount must be missing too: otherwise the replaced version answered 404.
- **Cause:** only the mounts that the current version records tell a deletion from an unmounted disk. Finding that version takes a listing, which needs a
  quorum. `adoptRecordedMounts` reads only the requested version, and rejects these three kinds.
- **Fix:** none was attempted. The mounts of a replaced version can be outdated, so adopting them would count an unmounted disk as a deletion.
- **Test:** `TestDeletionShowsForAReplacedVersionWhileTheStoreCannotCommit` in e2e is expected to fail. It covers a replaced version only.

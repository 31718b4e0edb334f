# Without a quorum, other versions of a deleted title were served

- **Found by** the developers (models), as a remainder of the fix in 9948c48.
- **Symptom:** while the store had no quorum, a restarted gateway served ready segments of replaced, superseded or subtitle versions of a deleted title,
  until it got a request for the current version. A logged mount had to be missing too.
- **Cause:** only the mounts that the current version records tell a deletion from an unmounted disk. Finding that version takes a listing, which needed a
  quorum. The mounts of the requested version can be outdated, so adopting them would count an unmounted disk as a deletion.
- **Fix:** if that listing fails, the gateway takes the union of what a majority of the nodes have applied. Only nodes that serve reads answer.
- **Cost:** one more call to each node after a failed listing; not timed. The request has a new field, which earlier nodes ignore, so they still need a quorum.
- **Test:** `TestDeletionShowsForAReplacedVersionWhileTheStoreCannotCommit` in e2e. It covers a replaced version, and that an unmounted title still plays.

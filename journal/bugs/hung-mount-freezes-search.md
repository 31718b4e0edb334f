# One hung directory froze the search index

- **Found by** an independent tester (a model) of sources.
- **Symptom:** no new title of a healthy directory was found, and the directories above the mount answered 502.
- **Cause:** a listing read the status of each entry, also of the hung mount point or a link into it. One failed directory then failed the whole scan.
- **Fix:** a listing takes directories from the entry's type, and follows each link under its own timeout. A scan keeps the previous
  names below an unavailable directory, and replaces all others.
- **Cost:** a search lacks the titles of a directory that has been unavailable since the gateway's start. [A later fix](incomplete-search-results.md) narrows that.
- **Test:** `TestSearchFollowsOtherDirectoriesWhileOneHangs` in internal/gateway/titleindex. A real FUSE mount was tried by script only.

# Searches omitted titles that a scan had failed to list

- **Found by** a tester (a model) of connectors, on real processes.
- **Symptom:** with status 200, searches lacked titles
  - after S3 had throttled the first scan for 4 s: 34 to 41 of 1,500, until the next whole scan;
  - on every gateway, once the one that lists had lost a mount.

  A gateway that started in an outage got no list from the others.
- **Cause:** a failed directory took its names from the previous list, which a first scan lacks. An empty mount point passed for an
  empty directory. Either result was then shared as complete.
- **Fix:** a scan records its gaps: the directories that failed, and those that are empty and so can be mount points.
  - A first scan lists its failed directories again before it ends: see [its limit](failing-prefix-blocks-searches.md).
  - Later, only the failed directories are listed again, until the next whole scan.
  - The gaps are sent with the list. Each receiver lists them itself, so one gateway's fault costs the others only those directories.
  - A gateway with `--manifests` takes no list from one without.
- **Not chosen:** refusing to share a list with gaps. One disk that is gone for good would make every gateway scan everything, and the lister
  cannot tell an emptied directory from a mount point that it has never seen. Failing all searches while a disk hangs lets one disk stop the rest.
- **Wrong guess:** that a failed scan's duration can set the next interval. It ends early, so a large source was then scanned about 15 times
  without a pause. A scan with failures now keeps the previous interval.
- **Cost:** one check for each directory that lists nothing. `ListTitlesResponse` has two new fields.
- **Tests:** gaps_test.go in internal/gateway/titleindex.

# One failing S3 prefix made every search answer `busy`

- **Found by** a tester (a model) who rechecked [the fix of incomplete searches](incomplete-search-results.md), which caused it.
- **Symptom:** while one prefix answered 500 during the first scan, no search succeeded. On a disk, searches succeeded after 10 s, with no sign that its titles were missing.
- **Cause:** a page could not say that it was incomplete, so the scan either waited without a limit or hid the gap.
- **Fix:** the scan ends once no failed directory has returned for 10 s. In S3 the root must answer before the last attempt, so an outage of the whole source still only delays it.
  A search that covers an unavailable directory has `is_incomplete`, which the player shows. Older clients ignore that field, so a search that finds nothing
  answers `source_unavailable` if the list has no name of such a directory.
- **Not chosen:** an error for every search that covers the directory, which is the bug again. An error for 403, which is a lasting setting and no fault.
- **Cost:** a prefix that is throttled for over 10 s on its own gives marked partial results instead of `busy`. While it is unread, a search without a match is an error.
- **Tests:** `TestDirectoryThatKeepsFailingCostsOnlyItsOwnTitles`, `TestSearchShowsThatNoGatewayHasReadADisk`, and `TestFirstScanOutlastsAnOutageOfARemoteSource`, which replaces an hour's failure of one prefix.

# `warm` of a directory exited 0 without some of its titles

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** titles in a directory without permission, and titles that a cached listing lacked, were not encoded.
- **Cause:** `warm` used the listing for browsing, which hides unreadable directories, and answers from an earlier scan in an outage
  or for a large directory.
- **Fix:** `warm` sends `listing_id`. The gateway then answers from a scan that began after it first saw that ID, and fails for a directory that is
  unreadable, or empty since an unmount that it saw. `warm` encodes the other titles, names those directories and exits 1. Files whose status
  cannot be read are listed, and fail their look-up.
- **Cost:** each run reads every directory again, and retries the first unavailable one for a minute.
- **Gap,** found by another tester (a model): a disk or `--manifests` that was unmounted before the gateway started passed. The listing now fails for
  an empty source, and for chunks whose `--manifests` is empty: `TestCheckDirectoryFailsForABareMountPoint`.
  That fix recognized only the chunks of `seal`. Onboarded ones, such as `part-0.enc`, now count too, by their names.
- **Test:** `TestUnreadableDirectoriesFailTheRunAfterTheOtherTitles` in internal/warm, `TestListingIDGivesAScanThatStartedLaterOrAnError` in
  internal/gateway/titleindex and `TestCheckDirectoryFailsOnlyWithoutPermission` in internal/source/objectstore.

The first fix took an empty `--manifests` directory for an unmounted one, and encoded nothing. A missing directory is now judged by the nearest
one that exists: `TestDirectoryThatAnEmptyLocationLacksIsReadable`.

A disk that was unmounted before the gateway started is recognized by the store's [log of mounts](unmounted-disk-counts-as-deletion.md), which
gateways cache: `TestGatewayThatStartsWithoutARecordedMountReportsIt` in e2e.

Such a disk still passed if no title was ever requested from it, because it looks like any new directory. Failing every
directory that has never held a file was tried and undone: a tester (a model) showed that one empty directory made `warm` retry for 60 s and exit with 1.

**Closed** by [jobs](../jobs.md): an empty directory is a failed result at once, without retries, and its detail names `--exclude`, as in `onboard`.
`TestWarmListingFailsForADiskThatWasNeverMounted` is an ordinary test. The walk and its tests are now in internal/gateway/jobs.

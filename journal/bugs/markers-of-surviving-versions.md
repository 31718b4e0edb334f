# Gateways misread the markers of versions that survived a loss

- **Found by** an independent tester (a model) of the fix for the [loss of most disks](loss-of-most-disks.md).
- **Symptom:** in a source outage after an accepted loss, an idle gateway served a replaced video, and a title whose old URL had been
  requested answered 502. The second was a regression.
- **Cause:** the gateway read and wrote replacement markers for the new series' unprobed version, although the surviving one is served.
- **Fix:** both use the surviving version, as the tester proposed.
- **Not explained:** one of six control runs also served the replaced video before the fix. It did not repeat, nor after the fix
  in a new script on the real programs, with 20 titles in each of 12 runs without a loss and 6 with one.
- **A second cause:** a gateway whose audit of a change failed trusted its own status over the markers, and so served a replaced or deleted video without
  any loss. Whether that happened in the control run is unknown. Markers have no order relative to an unrecorded status, so the gateway now
  fails with the source's error if that version is marked. This also refuses a version that had returned, if the audit of its return failed, until the
  source is back. The three `TestIdleGatewayWhoseAuditFailed` tests show it with a fake store. It was not run on the real programs.
- **Cost:** one more listing in the background for each unprobed title. Not measured.
- **Tests:** `TestIdleGatewayServesNoReplacedVersionOfAnEndedSeries`, `TestRequestForASurvivingURLDoesNotMarkItsVersionAsReplaced`.

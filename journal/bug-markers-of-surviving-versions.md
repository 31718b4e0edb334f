# Gateways misread the markers of versions that survived a loss

- **Found by** an independent tester (a model) of the fix for the [loss of most disks](bug-loss-of-most-disks.md).
- **Symptom:** in a source outage after an accepted loss, an idle gateway served a replaced video, and a title whose old URL had been
  requested answered 502. The second was a regression.
- **Cause:** the gateway read and wrote replacement markers for the new series' unprobed version, although the surviving one is served.
- **Fix:** both use the surviving version, as the tester proposed.
- **Not explained:** one of six control runs also served the replaced video before the fix. It did not repeat, nor after the fix
  in a new script on the real programs, with 20 titles in each of 12 runs without a loss and 6 with one.
- **Open:** a gateway whose audit of a change fails trusts its own status over the markers, and repeats the audit only after the source has answered again.
  So it can serve a replaced video without any loss. Whether that happened in the control run is unknown. No fix was tried: markers have no order
  relative to an unrecorded status. `TestIdleGatewayWhoseAuditFailedServesNoReplacedVersion` is an expected failure.
- **Cost:** one more listing in the background for each unprobed title. Not measured.
- **Tests:** `TestIdleGatewayServesNoReplacedVersionOfAnEndedSeries`, `TestRequestForASurvivingURLDoesNotMarkItsVersionAsReplaced`.

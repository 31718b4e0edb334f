# A pause let a viewer of an original precede newcomers to encodes

**Found by** a tester (a model), by reading.

**Symptom.** After 30 s without a request, its switch to a rendition counted as that of a playing viewer.

**Cause.** The record of a paused session did not say what it had played.

**Fix.** It does now.

**Tests.** `TestAPausedViewerOfAnOriginalStaysANewcomerToEncodes`.

# An upgrade that lacks a chunk refuses the segments of intact chunks

**Found by** the model that wrote the [upgrade](../upgrades.md).

**Symptom.** A title of c36299b has lost a chunk since its probe, and the probe of the upgrade therefore describes other output. All its missing
segments answer `source_damaged` until the chunk is back or the title is purged. Its stored segments play.

**Cause.** Only an equal probe shows that new segments match the stored ones.

**Open.** Both simple fixes are worse. A new version hides stored segments that can be the only copy of the chunk, and an encode under the old manifest
can repeat a defect of c36299b. A comparison of only the fields that the lost chunk cannot affect was not tried.

**Test.** `TestIntactSegmentIsEncodedAfterAnUpgradeThatLacksAChunk`, expected to fail.

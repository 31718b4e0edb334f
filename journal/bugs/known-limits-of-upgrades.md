# Wrong answers from the stores of earlier releases

**Found by** the developers (models), who had recorded each as a limit. Each was repeated with the released program, and then the current one on its data directory.

## The timescale of f3079a9's originals

**Symptom.** hls.js in Chromium started on 360p and switched to the original. Both runs had gaps of 80 ms, and never ended. A newly probed copy had neither.

**Cause.** [hls.js shifts its timeline](../original-replacements.md) if the timescale changes, and that of a stored init segment cannot change under its URL.

**Tried.** A review that sets `IsStandalone`. The default playlist still listed both variants; the cause was not traced. If it worked, it would take the stored original out of the
default playlist, and a new version would discard it. Either way, nearly every title of that release would need workers again for frames that are right.

**Test.** `TestReviewSeparatesAnOriginalWithTheFixedTimescale` is expected to fail.

## A small edit of a source that 3212737 has encoded

**Symptom.** Two frames of an AVI file of 86 MB were replaced, and its modification time was restored. One version then had the old frame in a stored segment, and the new one in another.
The same edit after the title's first play with the current program gave a new version.

**Cause.** 3212737 recorded nothing about the bytes that it read, so only the change time hints at an edit. It also follows each `chmod` and each copy of the archive,
so acting on it would discard right titles. [The review now compares decoded frames](edit-before-upgrade.md), which finds some of these edits.

**Test.** `TestEditBeforeAnUpgradeSupersedesSegmentsWithoutDigests` is expected to fail.

## The first viewer before a review

A lecture that 97a6821 had stored with silence played its sound 0.7 s after the first request. With the workers paused, the silence was served after 2.1 s.
A longer wait would keep the ready segments of all right titles from playing without workers. The README lists this with the other limits of the review.

**Closed** by [deleting the reviews](../upgrades.md). All three titles now get a new version, for which viewers wait while there are workers.

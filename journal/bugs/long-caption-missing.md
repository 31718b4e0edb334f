# A CEA-608 caption was missing after its first 32 s

**Found by** the developers (models), who had recorded it as a limit.

**Cause.** CEA-608 is a stream of commands, and a job decoded only the 32 s around its segments.

**Fix.** A job extends that range back to the loading of the last caption and forward to its end, or over the displayed rows of rolling text. It gives up only after
both 64 samples and 64 MiB of the source, so a track without padding samples has no limit. The review discards titles with such a caption.

**Cost.** Up to 64 further samples, or those within 64 MiB, on each side of a job of a CEA-608 track. Other tracks read no more.

**Second fix.** In a track with a padding sample for each frame, a caption that outlasts 32 s and 64 MiB stayed missing, because the index does not tell padding from text.
A job whose search reaches the limit now starts the audit, which reads every sample of the track. If text is shown beyond the limit, the title gets a new version,
whose full probe stores the span of each such caption. A pause without text keeps the version.

**Cost.** Such a track is read once in the background, and with any other audit of its title. Not measured.

**Open.** The caption is missing until the audit ends. A job does not wait for it, because every pause of a track with a high bit rate reaches the limit, and
[that wait has failed for Matroska](long-subtitle-without-cue-points.md). `TestLongCaptionOfALargePaddedTrackIsInAllItsSegments` is expected to fail.

**Test.** `TestCaptionOfOver32SecondsIsInAllItsSegments`, `TestAuditFindsALongCaptionOfALargePaddedTrack`, `TestAuditPassesALongPauseBetweenCaptions`.
A tester (a model) found that the first fix read too far in roll-up and paint-on mode,
and so failed 115 s from a missing chunk: `TestRollingAndPaintedCaptionsNeedNoDistantChunk`.

**Closed** by [the publish gate](../publish-gate.md): the job waits for a scan. A search now always covers 32 s, so only longer pauses need one. `TestLongCaptionOfALargePaddedTrackIsInAllItsSegments` passes.

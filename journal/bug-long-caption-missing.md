# A CEA-608 caption was missing after its first 32 s

**Found by** the developers (models), who had recorded it as a limit.

**Cause.** CEA-608 is a stream of commands, and a job decoded only the 32 s around its segments.

**Fix.** A job extends that range back to the loading of the last caption and forward to its end, or over the displayed rows of rolling text. It gives up only after
both 64 samples and 64 MiB of the source, so a track without padding samples has no limit. The review discards titles with such a caption.

**Cost.** Up to 64 further samples, or those within 64 MiB, on each side of a job of a CEA-608 track. Other tracks read no more.

**Open.** In a track with a padding sample for each frame, a caption that outlasts 32 s and 64 MiB is still missing. The index does not tell padding
from text. Without the limit, each job of a track that is padding throughout would read the whole source.
`TestLongCaptionOfALargePaddedTrackIsInAllItsSegments` is expected to fail.

**Test.** `TestCaptionOfOver32SecondsIsInAllItsSegments`. A tester (a model) found that the first fix read too far in roll-up and paint-on mode,
and so failed 115 s from a missing chunk: `TestRollingAndPaintedCaptionsNeedNoDistantChunk`.

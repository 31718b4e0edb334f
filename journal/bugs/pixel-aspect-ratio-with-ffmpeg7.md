# ffmpeg 6 and 7 ignored a change of the pixel aspect ratio

**Found by** the developers (models), whose test skipped these versions.

**Symptom.** The rest of the job was stretched.

**Cause.** libavfilter of these versions overwrites each frame's ratio with that of the first frame, before any filter sees it.

**Fix.** With these versions, ffprobe lists the keyframes of the job's input first. The job is split where their ratio changes, as for colours, and
each process sets its ratio. The probe's warning is gone. A review under these versions supersedes a title whose sampled keyframes differ in the
ratio.

**Cost.** With ffmpeg 6 or 7, one ffprobe run for each video job of H.264, HEVC, MPEG-1, 2 or 4, VC-1 or DV, unless the index shows a constant SPS.
Not measured.

**Tests.** TestSquareStaysSquareWhenTheFormatChanges, which is no longer skipped. It passes with `-all-formats` under ffmpeg 7.1.1.

# `index --force` reported an original that the title did not get

- **Found by** two independent testers (models).
- **Symptom:** after a rise of `--original-max-bitrate`, the result had `has_original: true`, and `original.m3u8` answered 404.
- **Cause:** a version had one write-once key for the manifest of a pass. The record described the probe that was not stored.
- **Fix:** later passes append their manifests to `TrackLaterManifests`, and the last is in effect. A rebuild from a digest tries them all. The record describes the manifest in effect.
- **Cost:** a new metadata track, which earlier data lacks. A worker's first job of a title that was played before its pass reads one more key.
- **Tests:** `TestKnownLifecyclesKeepTheInvariants/forced_pass_gains_an_original`, `TestLastManifestOfAnIndexPassIsInEffect`.

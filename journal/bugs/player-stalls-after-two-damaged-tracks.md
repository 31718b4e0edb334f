# The player stalled when an original and its subtitles were both damaged

- **Found by** a developer (a model), when "sees in the menus what plays" failed in 3 of 108 concurrent repetitions.
- **Reproduction:** with seeded delays of the two 422 responses (0 to 500 ms and 0 to 100 ms) and of encoded segments (0 to 300 ms), 4 of 60 starts stalled,
  four at a time on four cores.
- **Cause:** hls.js stops all its loaders at a 422, and the player started them again at once. Its debug log shows two races. If the stop came while audio waited for the
  first video timestamp, the audio loader stayed in `PARSING`, and playback ended at 1.95 s. If it came during the request for an init segment, the abort reached the
  next request, and nothing played. Removing a level, the suspect, plays no part: damaged subtitles alone suffice.
- **Fix:** the fragment loader handles the 422 before hls.js sees it. It leaves the track and reports an abort, so no other loader stops. 0 of 100 starts stall.
- **Not chosen:** a new engine without the damaged tracks. It discards up to 30 s of buffered original, and waits for a cold encode at the playhead.
- **Test:** "requests no video again when the subtitles are damaged" holds the init segment until the subtitle error is shown.

## A third race

- **Reproduction:** with random delays of up to 400 ms for every response, 1 of 48 starts still stalled. A log of hls.js's events showed the cause.
- **Cause:** the original's init segment was still loading when its first segment was refused. hls.js aborts it when it requests the next track's init
  segment, and the handler of that abort also aborts the media segment in flight, which is by then the new one. Before its first parsed segment, hls.js does not retry.
- **Fix:** the loader aborts the init segment together with the refused segment. 0 of 60 starts stall.
- **Test:** "leaves a damaged original whose init segment is still loading" never answers that request, and failed before the fix.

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

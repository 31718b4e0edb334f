# A seek to the start of the second segment never ends

- **Found by** `TestBrowsersPresentTheExactFramesOfOriginals`, in one of three runs on busy cores. A loop of its seeks stalled in 7 of about 105 pages.
- **Symptom:** after a seek to frame 73, with segments of 72 frames, the element kept `seeking`, and hls.js 1.7.5 requested nothing.
- **Cause:** hls.js ignores the edit list, so it moves each segment by the reorder delay, except the first. A load of any later segment then resets the
  duration of the first, which leaves a gap of 67 ms in its list. A backward or paused seek has no tolerance, and finds no segment there.
  It needs a first seek before the second segment has arrived, hence the dependence on load.
- **Wrong guesses:** a lost frame callback of Chromium, and a limit of the buffer length.
- **Fix:** `createHlsConfig` extends the first segment to the second. A stock hls.js keeps the bug, because stored originals keep their timestamps.
- **Test:** `original.test.js` withholds the second segment. The built-in player stalled without the fix, and passed 20 of 20 runs with it.
  A stock hls.js is reported as a known bug, and its other checks wait until that segment is buffered.

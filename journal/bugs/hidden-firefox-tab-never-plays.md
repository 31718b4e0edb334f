# A hidden tab of Firefox never played

- **Found by** CI: `TestBrowsersPlayEveryFormatOfOriginal` failed once, at "hls.js in Firefox plays inherited-pps.playhead". The report lacked the assertion.
- **Symptom:** in 48 plays of that title, four at a time, the second timed out. Its video was buffered to the end and showed the right first frame, but was still paused.
- **Cause:** the test, not the title. Puppeteer opens each page as a tab of one window, and Firefox withholds autoplay from a tab that has never been in front.
  Two pages are created at once while the browser starts, and this title is the second in the list. Of four tabs that were opened together, two stayed paused in each of four trials.
- **Fix:** each page has its own window. All 16 pages of the same trials were then visible and played. No assertion or limit has changed.
- **Wrong guess:** a race between the replacement of the two changed GOPs and the scan of the title.
- **Test:** the browser test itself.

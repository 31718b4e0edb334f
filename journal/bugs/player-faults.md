# Five faults of the built-in player

- **Found by** an independent tester (a model) of the user's documents and pages.
- **Cost:** a rewind after a change of quality waits for an encode, instead of playing the previous quality.
- **Test:** one for each row, in web/test/recovery.test.js, switch.test.js and access.test.js. Each failed without its fix.

| Symptom | Cause | Fix |
|---|---|---|
| Keys did nothing after a click on the video's controls | Chromium keeps the key events of a focused control in the video's shadow tree | After a control has acted under the pointer, the focus returns to the video |
| Automatic quality started on an encode in 12 of 28 plays | hls.js applies a cap in the first callback of its `ResizeObserver`, which races its first choice | `createHlsConfig` sets the cap when the playlist is parsed |
| 720p, followed at once by a rewind, returned to 360p | A seek discarded the old rendition only if its target was not buffered | A rewind to before the switch does too. Discarding alone failed: the decoder played on, so the player seeks again |
| The API's text showed at the end of a wait | The refusal was still the latest failure until the title was loaded again | A refusal for waiting is never shown as an error |
| A wrong token was reported as expired | A refused token yielded to the previous one, although that had been refused too | The tab remembers invalid tokens. Also, the heading of `version_gone` now names a purge as well as a replacement |

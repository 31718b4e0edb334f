# Failing subtitle segments stall ready video

**Found by** an independent tester (a model) of the clients. The tester saw it in 6 of 8 runs, and in 0 of 10 on 97a6821.

**Symptom.** In a source outage, with all video and audio ready and the embedded subtitles missing, the built-in player played 2 to 12 s in 20 s.

**Cause.** `handleHlsError` stopped the loading of all tracks for 1 to 2 s after each 5xx response, also that of a subtitle segment.
97a6821 has the same code; why it did not stall was not measured.

**Fix.** The fragment loader reports a timeout or transient error of a subtitle segment as an abort, 1 to 2 s later. hls.js then requests
the subtitles of the current position, and the other tracks keep loading. Other errors, such as 410 and 422, reach the player as before.

**Cost.** Pages that use `createHlsConfig` get the same retries, instead of a load error for such a segment.

**Test.** "keeps loading video while only subtitle segments fail" in web/test/recovery.test.js. The tester's script played at least 19.0 s in 8 of 8 runs,
against 9.9, 14.0, 15.9 and 19.3 s without the fix.

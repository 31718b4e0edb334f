# Adding a subtitle file stopped the viewers of another

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom:** after a second change of a title's subtitle files, missing segments of the first change's tracks answered 410, and hls.js
  froze.
- **Cause:** the gateway demanded encodes only for the current version and for the subtitle version of the latest files.
- **Fix:** it also accepts any probed subtitle version of the current version. The probe has stored its cues, so it needs no subtitle file.
- **Cost:** one manifest look-up for a request of an old version; not measured.
- **Test:** `TestEarlierSubtitlesOfTheCurrentVersionAreStillEncoded` in internal/gateway/httpapi.

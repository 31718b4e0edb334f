# A chunked title served other titles' subtitles

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom:** `Show.E01.playhead` had the subtitle files of `Show.E02`, and `film.playhead` those of `film.trailer.playhead`,
  also under a one-title token.
- **Cause:** any short last word passed as a container extension, and only a video extension marked another title.
- **Fix:** a manifest loses only a known media extension, and other names no extension with a digit. Every manifest, also in
  `--manifests`, and every audio file without a language tag owns its subtitle files. Affected titles get new subtitle URLs; a
  purge removes the old ones.
- **Cost:** with `--manifests`, one more listing for a title that has subtitle files; not measured.
- **Test:** `TestSubtitleFilesOfOtherTitlesAreNotServed` in internal/source/archive.

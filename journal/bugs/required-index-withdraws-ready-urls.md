# `--require-index` withdrew ready URLs

- **Found by** a tester (a model) of the operator's tools, on real processes.
- **Symptom:** once the flag was on, the ready segments of a title that had lost a chunk answered 422. After an upgrade from 97a6821 and `playhead index`, all
  stored URLs answered 410. So did the subtitles of a replaced title, whose video played.
- **Cause:** every request for a version without the manifest of a pass needed that version to be current and indexed, before any look at what was ready.
- **Fix:** the flag holds back descriptions, playlists and missing segments. A ready one is refused only if its version has ended because the
  source contradicted its sampled probe (`Preparer.CheckOutput`). An edit, a repaired chunk or an upgrade is no such evidence.
  A probe of all packets that a damaged pass has kept counts as an index, and a subtitle version has the state of its parent.
- **Not chosen:** holding ready segments until the pass has ended. Without the source or a worker, that withdraws them too.
- **Cost:** a URL from before the pass can show unverified frames until the pass has run, and for good if no pass can compare its release's output.
- **Tests:** index_test.go in internal/gateway/httpapi. Three of its tests expected the old rule for ready segments, and now expect it for missing ones.

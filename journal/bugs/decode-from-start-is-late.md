# A seek is late in a long source that each job decodes from its start (open)

- **Found by** a review (by a model) of the documents, which listed it as a limit.
- **Symptom:** near the end of 3 hours of IMA ADPCM in WAV, a segment took 5.9 and 6.4 s on three cores of a loaded machine. Near the start it took 0.3 s.
  The [other such formats](../../docs/media.md#limits) were not timed.
- **Cause:** the cost of [the fix for wrong seeks](adpcm-wav-seek.md). 97a6821 answered in 0.3 s, from a seek that lands at another time.
- **No fix was tried.** It needs an index of the worker's own for each of these formats.
- **Test:** `decode_from_start_is_late` is expected to fail.

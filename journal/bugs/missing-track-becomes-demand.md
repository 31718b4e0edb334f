# One viewer's 404 request made the cluster's health `failing`

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a request for a rendition that the title lacks became must demand, and 14 claims failed within 6 s.
- **Cause:** a request moves the estimated playhead, and its demand, to its track before the track is checked.
- **Fix:** the estimate ignores a track that the manifest of its demand lacks. Reading the manifest first was rejected, because cached
  segments need none.
- **Cost:** a list of tracks for each statement and held request; not measured.
- **Test:** `TestRequestForAMissingTrackIsNoDemand` in internal/gateway/httpapi.

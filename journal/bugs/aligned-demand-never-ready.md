# Demand for an aligned rendition never made the playhead's segment ready

- **Found by** an independent tester (a model) of clients.
- **Symptom:** `ready_until_s` stayed at the position, although the must window was accepted.
- **Cause:** the windows started at the playhead, but an aligned segment needs all its sources, also those behind it.
- **Fix:** the window that holds the playhead also covers the sources of its aligned segment, unless the session is throttled.
- **Cost:** up to one aligned segment more of must work for each such seek; not measured. The built-in player states no aligned track.
- **Test:** `TestDemandForAnAlignedTrackCoversAllSourcesOfThePlayheadsSegment` in internal/gateway/httpapi.

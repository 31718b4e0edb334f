# A long `token=` made each media playlist expensive

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a `token` of 16 KB cost 0.24 s of gateway CPU for each media playlist.
- **Cause:** a playlist repeated the parameter for every segment, also if nothing had verified it: without token keys, or beside an
  `Authorization` header.
- **Fix:** with keys, a playlist passes on only a valid token. Without keys, it passes on at most 1 KiB.
- **Cost:** one cache look-up for each playlist; not measured.
- **Test:** `TestPlaylistsRepeatNoLongOrInvalidToken` in internal/gateway/httpapi.

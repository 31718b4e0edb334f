# A stock player with its own session ID lost the 90 s hold

- **Found by** an independent tester (a model) of promises.
- **Symptom:** after a pause of 30 s, or on another gateway, its request was refused after 8 s.
- **Cause:** only the prefix of a created ID marked a player in its URLs. A player does not fetch its playlist again.
- **Fix:** playlists add `player=1` to the URLs of any other session ID.
- **Cost:** 9 bytes for each URL in such a playlist.
- **Test:** `TestAStockPlayerWithItsOwnSessionIDIsRecognizedByAGatewayWithoutItsSession` in internal/gateway/httpapi.

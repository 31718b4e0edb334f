# Playlists lacked the original just after a gateway's start

- **Found by** a tester (a model) of the player, in a browser.
- **Symptom:** after a restart of the cluster, five of six viewers of an original played an encoded rendition until they reloaded.
- **Cause:** a playlist omits the original if the gateway reaches no worker. A new gateway knows none yet, and a player keeps its playlist.
- **Fix:** in the first 5 s of a gateway, such a playlist waits for a worker.
- **Cost:** up to 5 s for those playlists if there is none.
- **Test:** `TestPlaylistOfAGatewayThatHasJustStartedOffersTheOriginal` in internal/gateway/httpapi.

# The player lost the original after an outage

- **Found by** a tester (a model) of the player, who restarted a cluster during playback.
- **Symptom:** viewers of an original played an encoded rendition until they reloaded.
- **Cause:** the player fetches a new playlist after an outage, and kept it even if the gateway had omitted the original for want of a worker.
  The [gateway's wait](playlist-without-original-after-start.md) covers only its own first 5 s.
- **Fix:** a player that had the original, and for which nobody has chosen another rendition, refuses up to 10 such playlists.
- **Cost:** without any worker, stored renditions resume 10 to 20 s later. A worker that returns after that still leaves the viewer on a rendition.
- **Test:** "resumes after an outage if 3 playlists lack the original" in `recovery.test.js`.

# A pass during the loss of a chunk ended an intact version

- **Found by** a tester (a model).
- **Symptom:** warm a title, move a chunk away, index, and put it back: the title had a new version.
- **Cause:** the damaged pass stored its probe, with its unread ranges, over an intact one. A job that can read such a range ends the version.
- **Fix:** a damaged pass stores only its record. The exception is a packet index, without which MPEG streams do not play past the gap. That manifest adds no track.
  Once the chunk is back, jobs return to the earlier, intact manifest, and the next pass appends a complete one. This also covers such manifests of 15d1f199, unless they added a track.
- **Wrong guess:** the first plan let MPEG streams end after the repair, as the price of the packet index.
- **Cost:** with `--require-index`, a large damaged title that was first played without an index is refused as a whole, as documented. Before, it played if the outputs were equal.
  Between the repair of such an MPEG stream and its next pass, its jobs use the sampled probe and its scans.
- **Tests:** `TestKnownLifecyclesKeepTheInvariants/pass_during_the_loss_of_a_chunk`, `/packet_index_with_a_gap` and `/pass_after_a_second_loss`.

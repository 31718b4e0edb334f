# An index pass took tags of MP3 and FLAC for damage

**Found by** an independent tester (a model) who rechecked the index pass. No release has it.

**Symptom.** Three intact files were `damaged`: concatenated MP3 whose second ID3v2 tag has much padding, MP3 with a black bitmap in an APEv2 tag,
and FLAC that a stream copy had cut, with an APEv2 tag.

**Cause.** The search for runs of zeros knew no tag after the first packet, and that for the last FLAC frame knew only ID3v1.

**Fix.** The first skips the size that an ID3v2 or APEv2 header declares. The second stops before an APEv2 tag in the last 256 KiB.

**Cost.** Zeros that overwrite only such a tag are not reported. The time of two more searches in each block was not measured.

**Test.** `TestIndexPassTakesNoTagForDamage`.

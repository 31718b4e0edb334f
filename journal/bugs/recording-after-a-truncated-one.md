# A recording that was appended to a truncated one hid one of the two

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** Matroska played only the second part, and fragmented MP4 only the first.

**Cause.** The search for a later file began at the declared end of the first, which lies within the second.

**Fix.** If no file starts at the declared end of a Matroska segment, the source is searched like a live recording. If no box follows a fragment of MP4,
the search for an `ftyp` box starts at that fragment. The review compares the passages.

**Cost.** Up to 64 MiB more in the probe of a file with such trailing bytes. Not measured.

**Test.** TestRecordingAfterATruncatedOnePlays.

# The samples of a large Ogg file missed a short link

**Found by** a reviewer (a model), who inferred it from [the same fault in Matroska](joined-live-matroska-short-part.md). A test with generated pages confirmed it.

**Symptom.** Above 64 MiB and without an index, the probe took a chain for one recording.

**Cause.** It read one page at each of 32 evenly spaced offsets. That missed a last link under 64 KiB, and a short first link with the serial number of the next.

**Fix.** It reads all pages of the last 128 KiB, and 64 KiB at offsets that grow by a quarter. A link with random serial numbers shows at the end. A copy or a cut of the same
stream shows by a falling sequence number or granule position. A file whose serial numbers are counted, as by ffmpeg's `bitexact`, is read whole, because any two such links share them.

Reading every Ogg file whole would be exact, but would delay the first play of all.

**Still possible.** Two links with one random serial number, of which the first has over four times the bytes for each page and for each second. An index pass finds those.

**Cost.** Large files with counted serial numbers are read before their first play. Others take about 25 samples at 70 MB, and 10 more for each tenfold size, instead of 32.

**Test.** `TestSamplesOfALargeOggFileShowAShortLink`.

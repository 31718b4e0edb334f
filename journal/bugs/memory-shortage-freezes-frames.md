# A memory shortage in ffmpeg stored frozen segments of MPEG-TS

Found by an independent tester (a model) of the encoder. When allocations failed for 50 ms, 6 of 222 segments showed one earlier
frame, with status 200.

**Cause.** Decoding errors in MPEG sources are concealed, and the decoders do not report a failed allocation as such. In a sweep
of 130 data limits for each of four codecs, H.264 logged `get_buffer() failed` in 32 runs, and only `decode_slice_header error` in
27. MPEG-2 and MPEG-4 returned `Operation not permitted`.

**Fix.** `faultDetector` knows those messages, for the ffmpeg program and the resident encoder. For a damaged slice header the
H.264 decoder first logs the defect, so a header error without such a line is a failed allocation. Of 720 randomly damaged or cut
transport streams, 325 had header errors, and none was taken for a shortage.

**Rejected.** Publishing only what a second attempt confirms: under a lasting limit both attempts fail alike.

**Cost.** None measured.

**Test.** `TestFailedAllocationIsNotConcealedInATransportStream`.

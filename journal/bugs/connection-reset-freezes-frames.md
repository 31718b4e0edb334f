# A reset of ffmpeg's source connection stored frozen video or silence

Found by an independent tester (a model) of the encoder. After a firewall rule reset loopback connections for 0.3 s, 27 to 42 of a
segment's 50 frames repeated one frame, and audio was silent for 9 to 19 s, with status 200.

**Cause.** ffmpeg takes a failed read for the end of its input, and the filters pad the rest. Its HTTP client logs nothing for a
reset.

**Fix.** The proxy input has `-reconnect` and `-reconnect_on_network_error`, with which ffmpeg logs each failed read and request.
`faultDetector` ends the process at that line, before any later output is read, and the claim fails as the worker's error.

**Rejected.** Detecting it in the proxy: ffmpeg also drops a connection for every seek. Matching `Input/output error`: demuxers
report that for truncated files too.

**Cost.** The claim is repeated. No cost without a fault.

**Test.** `TestBrokenSourceConnectionIsAnErrorOfTheWorker`.

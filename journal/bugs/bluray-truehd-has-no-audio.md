# TrueHD in M2TS answered 422

**Found by** an independent tester (a model) of clients. Every audio segment answered `source_damaged`, also on 97a6821. No real disc was tested.

**Cause.** ffmpeg gives that PID two streams, TrueHD and its AC-3 substream. The specifier `i:PID` selected both.

**Fix.** The substream belongs to no program, so the probe stores the program of TrueHD, and the specifier names it. The substream has the
same sound, and gets a warning instead of a track. The review supersedes a title that was stored without the program.

**Failed attempt.** ffmpeg accepts no index after `i:PID`. Storing the program for all TrueHD superseded correct titles without a substream, as a
tester (a model) found: `TestReviewKeepsTrueHDWithoutASubstream`.

**Cost.** None: the probe already read the programs.

**Test.** `TestTrueHDInATransportStreamPlays`. The tester's file, with the layout of a disc, passes too.

# Teletext with its own clock kept a jump of 600 s as a gap

**Found by** an independent tester (a model) that rechecked the fixes for media formats.

**Symptom.** Two captures of 12 s lasted 624 s. 97a6821 did not have this fault: it came with the fix for sparse video.

**Cause.** Any stream that was continuous and far from the video counted as proof of a pause.

**Fix.** The search for jumps ignores streams that are neither video nor audio.

**Cost.** None.

**Tests.** TestTeletextClockDoesNotHideAJump.

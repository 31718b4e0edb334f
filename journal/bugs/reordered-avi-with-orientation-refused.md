# H.264 with B-frames and orientation messages in AVI is refused (open)

**Found by** an independent tester (a model).

**Symptom.** The first segment of an intact file answers `source_damaged`, and with open GOPs so did each that was tried. 97a6821 played closed GOPs, but without their rotation.

**Cause.** To remove the messages, a job copies the packets into NUT, which needs the presentation times that AVI lacks.

**Tried.** Giving each packet its decode time as its presentation time. The segment was then encoded, but showed its frames up to two early. A refusal is better than that.

**Test.** `TestReorderedAVIWithOrientationMessagesPlays` is expected to fail.

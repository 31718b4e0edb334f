# SubRip text lost words, and showed counters

**Found by** an independent tester (a model) of media formats.

**Symptom.** "Assume x<c and y>2." became "Assume x2.". A counter with a blank line before its times was appended to the previous cue.

**Cause.** WebVTT's class and voice tags, whose annotation can be any text, were also removed from SubRip. The parser recognizes a counter only directly above its times.

**Fix.** SubRip keeps the forms that converted files use: `<c.name>`, and a voice at the start of a line. A number between blank lines, before a timing line, is dropped.
The same kind of loss was in three more places, all fixed: "a<b. So c>d" read as a class, LaTeX such as `e^{\pi}` as an override block, and `&copy=2` as a character
reference. SubStation Alpha styles now follow combined overrides and `\r`.

**Not changed.** MP4 timed text has no bold or italic, which loses no text. A `,1000` fraction or joined WebVTT files are refused with a warning.

**Cost.** None.

**Tests.** TestSubRipKeepsTextThatResemblesMarkup, TestCounterBeforeABlankLineIsNoText, TestEventStylesFollowCombinedOverrides.

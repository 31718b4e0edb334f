# SubRip text lost words, and showed counters

**Found by** an independent tester (a model) of media formats.

**Symptom.** "Assume x<c and y>2." became "Assume x2.". A counter with a blank line before its times was appended to the previous cue.

**Cause.** WebVTT's class and voice tags, whose annotation can be any text, were also removed from SubRip. The parser recognizes a counter only directly above its times.

**Fix.** SubRip keeps the forms that converted files use: `<c.name>`, and a voice at the start of a line. A number between blank lines, before a timing line, is dropped.
The same kind of loss was in three more places, all fixed: "a<b. So c>d" read as a class, LaTeX such as `e^{\pi}` as an override block, and `&copy=2` as a character
reference. SubStation Alpha styles now follow combined overrides and `\r`.

**Not changed.** MP4 timed text has no bold or italic, which loses no text. Joined WebVTT files are refused with a warning.

**Regression.** A later tester (a model) found that the fix showed `{\rAlt}`, `{\ an8}` and `{\fad (1,2)}` as text. Overrides may now have spaces, signs
and a style name. A second tester added `{\r*Default}` and other scripts. `{\reng}` and `{\alpha}` stay text, since they cannot be told from LaTeX such as `{\rho}`.
A time that ends in `,1000` no longer refuses the file: it is read as `,999`.

**Cost.** None.

**Tests.** TestSubRipKeepsTextThatResemblesMarkup, TestSubRipOverridesAreRemoved, TestFractionRoundedToOneSecondKeepsTheFile,
TestCounterBeforeABlankLineIsNoText, TestEventStylesFollowCombinedOverrides.

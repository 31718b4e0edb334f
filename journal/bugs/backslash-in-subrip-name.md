# A backslash before N in a name becomes a line break

**Found by** an independent tester (a model) of the subtitle fixes. **Partly open.**

**Symptom.** The SubRip cue `ACME\Nina` shows "ACME" above "ina".

**Cause.** SubRip has no escapes, but converters from SubStation Alpha leave `\N` for a line break. `FBI\Nand` has the same form as the name.

| Option | Result |
|---|---|
| A list of common domains and names | The first fix, now deleted. It missed every other name, and took `PUBLIC DOMAIN\Nand more` for an account |
| Never convert between two words | Shows a code in most two-line cues of a converted file |
| A dictionary | Needs every language, and `\Never` and `\Now` are words both ways |
| **Evidence of how the track was written** | Chosen. A writer that leaves `\N` writes no real line break, or leaves codes in unambiguous positions too |

**Fix.** `\N` between two words is text if a cue of the file has a real line break, and none has an unambiguous code. Generated captions have only cues of one line, so a file in which under 5% of the cues have a code counts as such evidence too. `\h` within a word
is always text, since hard spaces indent rows or follow numbers and punctuation.

**Why the rest stays open.** Without such evidence, two authors who mean different things write the same bytes, so no rule is right for both.
The line break is by far the more common meaning, and ffmpeg's. An embedded cue is judged alone: the probe reads no cue, and two segments that
share one must show the same text.

**Tests.** TestOtherCuesDecideWhetherABackslashInANameIsText, and TestBackslashInANameWithoutOtherEvidenceIsText, which is expected to fail.

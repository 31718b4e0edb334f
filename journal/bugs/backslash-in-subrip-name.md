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

**Accounts.** c36299b converted no code, so the fix had made `ACME\Nina` worse in an embedded cue. A word of capitals and digits before `\N` and a lowercase letter is now no evidence
of codes. Without other evidence, `the FBI\Nand me` therefore shows its code, as at c36299b. `acme\Nina` and `Documents\Notes` are still converted: keeping them would show the code in `one\Ntwo` too.

**Embedded cues** were judged alone, so `acme\Nina` lost its N in every embedded track, however its other cues were written. The reason given was that two segments which share a cue
must show the same text. That rules out the cues of the job, but not those within a minute of the cue's own start, which now decide as those of a file do.
Only a cue with `\N` between two words reads them. In Matroska of 5 Mbit/s, its job reads 74 MB instead of 2.8 MB, as for a legacy encoding.

**A missing chunk** in that range at first only left less evidence. A second tester (a model) removed one, requested a segment, restored it, and requested another segment of the same cue:
the version then held `acme` above `ina` in one and `acme\Nina` in the other, for good. The segment is now refused while the chunk is missing, unless a readable cue has an unambiguous code, which no other cue can outweigh.
Without damage, the text was the same in both orders, with one or two workers, and with or without an index, in small and large MP4 and Matroska. Stored segments of c36299b keep their bytes, and the title lists new subtitle URLs.

**No rule is nowhere worse than c36299b.** That release converted nothing, so such a rule must keep `acme\Nina` in a file of one cue. It must also convert `good morning\Neveryone` there, which has the same form.

| Rule without other evidence | Result |
|---|---|
| Keep every `\N` between two words | In 5,735 line breaks of English prose (Debian's licence texts, wrapped at 42 columns), 4,032 lie between a word and a lowercase letter, and would show their code |
| Keep it only before a vowel, where N can start a name | 1,132 still would. `acme\Ngozi` and `CORP\NINA` remain wrong. Not built |

**Why the rest stays open.** Without such evidence, two authors who mean different things write the same bytes, so no rule is right for both.
The line break is by far the more common meaning, and ffmpeg's.

**Tests.** TestOtherCuesDecideWhetherABackslashInANameIsText, TestBackslashAfterAnUppercaseDomainIsText, TestNeighborsDecideWhetherABackslashInAnEmbeddedCueIsText, TestCueWithABackslashIsRefusedOnlyIfAMissingChunkCanChangeItsText, and TestBackslashBetweenWordsWithoutOtherEvidenceKeepsItsMeaning, which is expected to fail.

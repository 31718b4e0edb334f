# Romanian subtitles with few letters were read as Portuguese

**Found by** the developers (models), who had recorded it as a limit. 60 cues of `Bună ziua.` in Windows-1250, without a tag, showed `Bunã`.

**Cause.** Two alphabets fit, so the statistical detector decided. It reported Turkish, whose code page has the Portuguese letter at that byte.

**Fix.** The detector decides between code pages only if the text fits the alphabet of the language that it reports. Otherwise the file
is refused, with a warning that names the tag. With the tag `ro` it plays.

**Cost.** None on 2,834 files of 1 to 200 cues, made from the system's message catalogues in five Latin code pages. Before and after, without a tag, 2,142 were
right, 692 refused and none wrong. With a language tag, one Czech file of one cue was wrong, before and after. Detection remains a heuristic.

**Test.** `TestRomanianWithFewLettersIsNotTakenForPortuguese`.

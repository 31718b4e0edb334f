# Subtitle parsing, encodings and audio layouts

Regular expressions lost a WebVTT cue whose first line was a space, and every file that was not UTF-8 was read as Windows-1252.

## Which parser

Three files with the usual irregularities were given to both candidates.

| Input | ffmpeg 5.1 | go-astisub 0.45 |
|---|---|---|
| WebVTT with a STYLE or REGION block | No cue, exit status 0 | Read |
| Stray text between WebVTT cues | Stops there, exit status 0 | Read |
| WebVTT cue whose first line is a space | Read | Empty cue |
| SubRip times without hours or fraction | Shown as text of the previous cue | Read |
| SubRip time `03,5` | 3.005 s | 3.5 s |
| `C:\new`, `1 < 2 < 3 x` | Line break; cut at the second `<` | Kept |
| `<John>` | Dropped | Dropped |
| Cost | A process for each file | None |

I expected ffmpeg to be the tolerant one. astisub won because its faults can be avoided from outside: blank lines inside a cue are
masked, and so is markup, which it would otherwise write to the log, for encrypted titles too. The allow-list that turns cue text
into safe WebVTT stays ours. Embedded packets need no parser, only decompression and the removal of leading fields. CEA-608 is
stateful and goes through ffmpeg.

## Which encoding

The corpus: gettext translations in 23 languages and their usual code pages, as SubRip with 1, 5 and 200 cues, 520 files each.
Cells are right / refused / garbled.

| Method | 1 cue | 5 cues | 200 cues |
|---|---|---|---|
| wlynxg/chardet | 377 / 19 / 124 | 376 / 9 / 135 | 345 / 9 / 166 |
| gogs/chardet (ICU) | 401 / 2 / 117 | 453 / 0 / 67 | 440 / 0 / 80 |
| ICU, confidence of at least 30 | 370 / 98 / 52 | 430 / 55 / 35 | 421 / 43 / 56 |
| The same on the non-ASCII lines, refusing ties and ISO 8859 results that a Windows code page decodes differently | 345 / 151 / 24 | 419 / 94 / 7 | 423 / 97 / 0 |
| Chosen: also 1,000 bytes or a matching language tag. With a tag | 266 / 254 / 0 | 354 / 166 / 0 | 423 / 97 / 0 |
| Without a tag | 0 / 520 / 0 | 0 / 520 / 0 | 423 / 97 / 0 |

The thresholds were chosen on this corpus, so 0 is optimistic. Refused at any length: Ukrainian, Lithuanian, Thai, Polish in
ISO 8859-2, and most Greek. An encoding tag in the file name covers those. Accepting only UTF-8 would never garble, but would
have broken every Western file that worked.

### Alphabets

New inputs showed that 0 was optimistic. ICU names Windows-1252 for any Latin text that it has no model for, so Croatian,
Lithuanian, code page 850 and Mac Roman were garbled at any length. UTF-16 without a mark and ISO-2022-JP passed as UTF-8. A Latin
result must now fit one language's alphabet, which also admits short Windows-1252 files. The corpus has 45 pairs of language and
encoding, 900 files a cell, and the rules were again tuned on it.

| Method, without a tag (with one) | 1 cue | 5 cues | 200 cues |
|---|---|---|---|
| ICU alone | 0 / 900 / 0 (323 / 521 / 56) | 0 / 900 / 0 (395 / 435 / 70) | 562 / 298 / 40 |
| Any code page that alone fits | 321 / 554 / 25 (665 / 208 / 27) | 429 / 458 / 13 (674 / 212 / 14) | 695 / 203 / 2 |
| Chosen: if short and untagged, only Windows-1252; no symbol inside a word | 208 / 685 / 7 (667 / 224 / 9) | 215 / 683 / 2 (672 / 226 / 2) | 703 / 195 / 2 |

Of 280 untagged Windows-1252 files of 1 cue, 162 are read, and 202 of those with 5. The rest are refused: `très` is also `trčs`.

## Long Matroska cues

A job searched 10 s back. ffmpeg and mkvmerge both write a cue point with a duration for each subtitle block, so the job now reads
exactly the clusters whose cues reach its window. Without cue points, an exact answer needs a read from the start of the file, up
to 40 GB for one segment, so that search is bounded.

## Mono streams

`amerge` ignores timestamps, and a seek lands at another sample in each stream. Each stream is therefore decoded by its own
process through the existing sample-exact filter, and Go adds them. A pair costs three processes instead of one. One process with
a complex filter graph would be cheaper, but could not use the container indexes. `pan` fails on layouts such as BL+BR when all
gains are 0 or 1, because it then asks the resampler for a default matrix; gains are scaled by 0.999.

## BANDWIDTH

With noise at 1, 5 and 30 fps, a segment of d seconds held at most d + 1.09 s of the nominal bitrate. The rate buffer allows d + 2 s.
A factor of 2.2 covers the allowance for full segments, and the measured value for a last segment of 1 s. ffmpeg's AAC encoder at
128 kbit/s reached 340 kbit/s over 1 s when noise followed a quiet tone, so audio counts with the format's limit.

## Files that tools have altered

| Input | Rule, and why |
|---|---|
| A timing line after machine translation | NFKC, no format characters, and any separators. An arrow other than `-->` needs hours and a fraction, because `10:00 - 11:00` is text. A line that still has a full time beside an arrow, or after a counter, refuses the file by its number: it was shown as text |
| `\N` and `\h` in SubRip | Codes, unless the cue has another backslash, a drive letter or a LaTeX command that starts alike. ffmpeg converts them always, and turns `C:\new` into two lines. [The other cues decide](bugs/backslash-in-subrip-name.md) between `DOMAIN\Name` and `FBI\Nand` |
| Times that count from the start timecode | Subtracted only if that puts more cues within the title, so a file that fitted before is unchanged. Below 10 minutes, all cues must have been late: one trailing cue would otherwise shift a good file. ffprobe reads the timecode only for such files, so it is no part of other probes |
| Other formats | A warning by extension. They are not read, since bitmap subtitles would exhaust the limit of 32 MiB |

Embedded packets are converted by jobs, and no probe reads them all. Marking every SubRip or SubStation Alpha stream would give most Matroska films a new version, video included.
Instead, embedded subtitles with a stored segment [get new URLs](upgrades.md), and the video stays.

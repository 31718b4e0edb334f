# An index pass reported zeroed and truncated files as `ok`

**Found by** two independent testers (models), of indexing and of a newcomer's first day.

**Symptom.** With the last 30% zeroed, Matroska, MPEG-TS, MPEG-PS, AVI and MXF were `ok`. So were FLV with 1 MiB of zeros, and AVI, MXF, ASF, FLV, WAV, FLAC and MP3
at 40% of their size. An MP4 that was cut before its `moov` box was `unsupported`.

**Cause.** A scanner reported a gap only once a valid packet followed it. Only MP4 and Matroska were compared with their headers, and containers that only ffmpeg
reads were not checked at all. Matroska whose cues are zeroed has no index, and so was one of those.

**Fix.** Each scanner now reports the bytes after its last valid structure, and one rule judges them: they are damage if they lie within the declared size, or else
exceed a 20th of the file, within 4 to 256 KiB. Package `integrity` reads the declared sizes, follows the units of FLV, Ogg, ASF and RealMedia, and searches
compressed streams without such units for runs of zeros. None of it changes a description, so no version ends.

**Headers that are wrong in intact files.** A muxer that writes into a pipe leaves a placeholder. A stream copy of FLAC keeps the duration of its input, so the last frame
must also fail its CRC. FLV counts as truncated only on two of three facts. ffmpeg's log and exit status were not used: they differ by version, and name no offset.

**What no check can find.** MPEG streams, NUT, ADTS, AC-3 and live recordings state no length, so a truncated file is byte for byte an interrupted recording.
Zeros in PCM or uncompressed video are silence or black. Long zero padding after a stream without a length cannot be told from a lost end, and is reported.

**Cost.** FLV, Ogg and ADTS are read once more, and so is video that ffmpeg copies from another container. Not measured.

**Tests.** `TestIndexPassAccountsForEveryByte`, `TestIndexPassAcceptsHeadersWithoutATrueLength`.

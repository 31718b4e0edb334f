# Wrong frames after a parameter set that keyframes do not repeat

Found by independent testers (models) of leads. A seek past such a change had status 200 and 15 dB: in sealed titles over 8 MiB, in MPEG-TS
and FLV over 32 MB, while an audit ran, and for good after its worker died. A missing chunk could also hide the change from an audit, which then passed.
Their scripts were `inherited_pps_in_sealed_title`, `inherited_pps_without_index`, `inherited_pps_during_audit` and `inherited_pps_after_audit_crash`.

**Cause.** [Only cheap sources were searched](../inherited-parameter-sets.md), the audit was a goroutine that no job knew of, and it ignored failed reads.

**Fix.**
- The heads of sealed keyframes are decrypted as hints, without their chunks. A malformed head, and each that is part of a change, is read
  again with authentication. Other containers are audited through `ffmpeg -c copy`, now with HEVC. Joined sources are audited by passage.
- The manifest says that an audit is due, and a record in the store that it has passed. Each job without that record has it repeated. A write-once lease
  for each 30 s keeps other workers from doing the same. A worker keeps at most 512 audits; that queue had no bound.
- An audit with an unread head does not pass, but continues, since a later change must supersede the version too.
- A job or remux waits for the audit, which then runs unpaced, if the title has in-band sets and its keyframe lacks them. A keyframe with its own sets
  is a proof. In MPEG-TS the job examines the keyframes that ffmpeg reads, so ordinary streams get no audit.

**Cost.** Titles of 2 h and 1.1 GB with 2 s GOPs, in an S3 mock in Python with 30 ms of latency, on one worker and 4 cores of a loaded machine.
GCM chunks have 16 MiB. Ranges of three alternating runs: the first request of the title, a cold seek to 89%, and the MB read for both and the audit.

| Title | 97a6821 | Now |
|---|---|---|
| Default MP4, GCM | 0.17-0.25 s, 0.20-0.22 s, 45 | 0.27-0.30 s, 0.19-0.29 s, 90 |
| MP4 with sets only in its first packet, GCM (held) | 0.18-0.19 s, 0.21-0.25 s, 45 | 0.37-0.48 s, 4.7-4.8 s, 158 |
| Default Matroska, age | 0.11-0.12 s, 0.18-0.23 s, 5 | 0.23-0.25 s, 0.20-0.22 s, 35 |
| Default MPEG-TS, GCM | 3.9-4.4 s, 0.36-0.49 s, 1,406 | 4.1-4.6 s, 0.31-0.53 s, 1,443 |
| MPEG-TS with sets only in its first packet, GCM (held) | 4.1-4.3 s, 0.36-0.55 s, 1,383 | 4.4-4.6 s, 6.9-7.4 s, 2,897 |

With an index, the audit's cost follows the number of keyframes, and otherwise the size; larger titles were not measured. Held seeks
exceed P4 until the audit is recorded. The samples of an MPEG-TS probe already touched nearly every chunk of this size. A sealed title of up to 64 MiB is now read whole by its probe.
FLV and Matroska without cues are read once in the background, unless their keyframes repeat the sets.

**Rejected.**
- Holding every seek. The held rows above are its cost for any title, and exceed P4.
- Trusting an encoder's name in the first SEI. A splice keeps that of its first part.
- A record from `seal` or `manifest`. Not built: `onboard`, which an existing archive uses, reads only the ends of a title, and `seal` can
  read a pipe whose index comes last.

**Still wrong.** See [the second attempt](inherited-parameter-sets-second-attempt.md).

**Tests.** `TestSeekToAKeyframeWithoutSetsWaitsForTheAudit`, `TestOrdinarySeekDoesNotWaitForTheAudit`, `TestAuditTrustsNoUnreadChunkAndNoHint`,
`TestSeekPastAChunkThatTheProbeCouldNotRead`, `TestAuditCoversEachPassageOfAJoinedSource`,
`TestOneWorkerRepeatsTheAuditOfAKilledWorker`, `TestHeldJobFailsWithItsAudit`, `TestPendingAuditsAreBounded`.
`TestUnrepeatedParameterSetsOfALargeTitle` expected an original and one 410 for GCM chunks. It now requires right frames from the first version.
`TestRemuxOfASupersededVersionIsGone` covers the 410.

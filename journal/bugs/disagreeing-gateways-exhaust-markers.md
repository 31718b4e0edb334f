# A deleted title was served after gateways had disagreed about it

- **Found by** an independent tester (a model) of the core, as a lead.
- **Symptom:** for 6 minutes, S3 answered 404 for a title to one of two gateways. The title was then deleted, and the other gateway restarted in an S3 outage.
  It served the title's ready segment with status 200.
- **Cause:** one gateway marked the version as deleted, and the other undid that every 10 s, up to the limit of 64 markers. No later deletion could be recorded.
  The markers of replacements had the same limit.
- **Fix:** beyond the limit, a gateway marks a version once for each change that it sees in the source, and can always undo a mark. A lasting disagreement
  still ends with an unmarked version. The same run answers 404.
- **Cost:** during a disagreement, two more markers for each gateway that starts, or that reloads the title's state after an eviction.
- **Test:** `TestDeletionIsRecordedAfterGatewaysHaveDisagreed`.
- **Second fault:** if the outdated gateway stops after such a disagreement, a source outage served the version until the other marked it again.
- **Partial fix:** the other gateway never marked it again. It now does so at a request after 5 minutes, and doubles that delay each time, which adds
  about 16 markers in the first day. `TestDeletionIsRecordedAgainWithExponentialBackoff` shows it.
- **Why a delay remains:** only a new mark reveals whether the outdated gateway still undoes it, so a fixed delay needs markers in proportion to the
  duration of the disagreement. Limiting the undoing instead would answer 404 for a present title if the marking gateway is the outdated one.
- **Fix of the second fault:** with 64 markers in either track, the absence of a mark is no evidence. In a source outage such a version answers 503, for good, also if its
  title is present. A purge gives it a new version without markers. `TestDeletionIsRecordedAfterTheDisagreeingGatewayHasStopped` and
  `TestVersionWithExhaustedMarkersNeedsTheSource` show it.

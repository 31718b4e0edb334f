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
- **Open:** if the outdated gateway stops after such a disagreement, the other does not mark the version again, and a source outage serves it.
  `TestDeletionIsRecordedAfterTheDisagreeingGatewayHasStopped` is an expected failure. No fix was tried.

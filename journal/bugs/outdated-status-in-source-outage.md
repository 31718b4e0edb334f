# In a source outage, gateways served a replaced version, an old 404 or removed subtitles

- **Found by** an independent tester (a model) of the fix in wrong-version-in-source-outage.md.
- **Symptom:** a running gateway served a version that another had recorded as replaced. One that had once answered 404 did so again
  for a title that had come back, and recorded that deletion for all others. Subtitle tracks whose files were removed were offered again.
- **Cause:** only a gateway without any status of a title read the markers. The others preferred their own, however old. Nothing
  recorded a change of sidecars, so a new gateway took those that were probed last. By the code, a queued audit could also write its
  markers after those of a later change, and a failed one forgot that the title had changed.
- **Fix:** in an outage the store decides, unless the gateway's own observation has not been recorded yet. An observation older than 1 s
  is repeated before it is recorded, and the audits of a title are sequential. Each change of sidecars adds a record to the version.
  A title without any stored version gets the source's error instead of an old 404.
- **Cost:** a new metadata track, 0x014, which older gateways ignore. It stays empty unless a title's sidecars change, and is ignored
  from 1,024 records on.
- **Test:** `TestRunningGatewayFollowsAReplacementThatAnotherSawBeforeASourceOutage`, `TestRunningGatewayFollowsAReturnThatAnotherSawBeforeASourceOutage`,
  `TestSecondDeletionIsRecordedByAGatewayThatMissedTheReturn`, `TestSlowAuditDoesNotRecordADeletionThatHasEnded` and
  `TestSourceOutageKeepsTheSubtitlesThatAnyGatewaySawLast` in internal/gateway/httpapi.

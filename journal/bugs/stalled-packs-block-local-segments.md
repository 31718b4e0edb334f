# Stalled reads of packs delayed segments on the store's disks

- **Found by** an independent tester (a model) of the core.
- **Symptom:** S3 held the reads of packs, and answered for the marker. With 1,000 viewers of cold segments, 6 of 30 other ready segments took
  over 3 s, and status said `healthy`.
- **Cause:** each stalled read held one of a gateway's 256 permits for 6 to 8 s. Only the marker decided the tier's health.
- **Fix:** a read whose entry is packed exchanges its permit for one of a second queue. A gateway waits 0.5 s for the tier on behalf of another, which
  then reads the segment itself. The second queue's delay counts for admission only while its reads succeed. A store node reports two failed reads
  within 15 s, until 15 s after the last, or until it reads that pack. In the same case, none of the 30 took over 0.1 s, and status was `degraded`.
- **Cost:** a gateway can have 512 reads from the store in progress. With several gateways, a cold read of over 0.5 s can be made twice, and take 0.5 s longer.
- **Test:** `TestStalledColdTierDelaysNoOtherRead` in internal/gateway/storeview, `TestRepeatedReadFailuresAreReportedUntilTheyEnd` in internal/store/cold.

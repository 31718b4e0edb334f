# A download, or the look-ahead of stock players, blocked newcomers to originals

- **Found by** an independent tester (a model) of the limits.
- **Symptom:** beside one download on 16 connections, 36 to 40 of 40 newcomers waited over 3 s. With 64, playing viewers rebuffered 43%. The look-ahead of 90 stock players caused over 300 late waits at 43% load.
- **Cause:** every request was remuxed at once and counted as load, whatever its distance from the playhead. The workers' CPU time and the gateway's outbound link had the same gap.
- **Fix:** [far-ahead requests get only spare capacity](../remux-tiers.md), in the order of their deadlines.
- **Cost:** on a full resource, urgent fetches take about 0.1 s longer than on an idle one. `RemuxRequest` has a new field, which older workers ignore.
- **Tests:** `TestParallelDownloadOfAnOriginalDelaysNoNewcomer`, `TestDownloadsGetTheSpareCapacityAndCauseLittleDelay`, `TestDownloadLeavesLittleQueueOnACongestedLink`, `TestAnyClientGetsAboutItsPlaybackRateWithoutSpareCapacity`.

# One stalled title took all hedges of its scheduler

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with one title's reads stalled and one of 8 workers without S3, 2 to 3 of 80 seeks in healthy titles took 10 to 15 s.
- **Cause:** the hedge of the stalled title stalled too, and kept the budget.
- **Fix:** a title whose hedge has encoded nothing for 1.5 s uses a second budget for a minute.
- **Cost:** while the source is slow for all titles, about twice as many hedges can start. Not measured.
- **Test:** `TestAStalledTitleLeavesHedgesForOtherTitles` in internal/scheduler/dispatch.

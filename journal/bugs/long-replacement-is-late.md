# The encoded replacement of a long GOP is late

- **Found by** a model that read [original-replacements.md](../original-replacements.md), and repeated on the real programs.
- **Symptom:** an open GOP of 8 s of 1080p took 4.1 and 4.9 s on four idle workers with one thread each, against P4's 3 s. A copied one took 0.1 s.
- **Cause:** one worker encodes the whole GOP, outside the scheduler that splits other encodes.
- **Tried:** with four cores for the worker, such GOPs took 1.9 and 2.5 s. A split was not attempted: it needs a new kind of claim, and a
  join that keeps the original's timestamps and parameter sets.
- **Also tried:** the settings of x264's `ultrafast` preset. Three runs on a loaded machine took 2.7 to 3.6 s, against 3.3 to 4.0 s. That still misses P4, so it was not kept.
- **Fix:** the gateway states demand for the segment, with its duration, and the scheduler splits it over up to all workers. The parts hold plain
  encoded frames, and the joining worker adds the original's timestamps and parameter sets. Each part gets its share of the rate buffer.
  The same GOP took 2.2 and 2.3 s on four workers that shared four cores with the rest of the cluster, while the next two GOPs were encoded too.
- **Regression:** a later planner gave every segment at most half of the workers. The GOP got two parts and took 2.4 to 3.8 s, while the other workers
  encoded the next GOPs. The share now grows with the duration of the segment at the playhead. In five alternating runs on busy cores, it took 2.3 to 2.8 s
  instead of 3.7 to 4.5 s. With all workers for the prefetched GOPs too, the second could precede the first, so those keep half each.
- **Without a gain:** x264 has two thirds of the time. `weightp=0`, `me=dia` and dropping `cpu-independent` changed the CPU time by under 2%.
- **Cost:** a replacement needs a scheduler. Its demand belongs to no session, so it counts as must work but is never refused.
- **Test:** `TestLongReplacementIsReadyInTime` and `TestALongReplacementIsSplitOverAllWorkersOfASmallCluster`. `TestOriginalWithChangesMatchesSequentialDecode` joins every second replacement from parts.

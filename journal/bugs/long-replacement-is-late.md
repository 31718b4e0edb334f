# The encoded replacement of a long GOP is late (open)

- **Found by** a model that read [original-replacements.md](../original-replacements.md), and repeated on the real programs.
- **Symptom:** an open GOP of 8 s of 1080p took 4.1 and 4.9 s on four idle workers with one thread each, against P4's 3 s. A copied one took 0.1 s.
- **Cause:** one worker encodes the whole GOP, outside the scheduler that splits other encodes.
- **Tried:** with four cores for the worker, such GOPs took 1.9 and 2.5 s. A split was not attempted: it needs a new kind of claim, and a
  join that keeps the original's timestamps and parameter sets.
- **Also tried:** the settings of x264's `ultrafast` preset. Three runs on a loaded machine took 2.7 to 3.6 s, against 3.3 to 4.0 s. That still misses P4, so it was not kept.
- **Test:** `long_replacement_is_late` is expected to fail.

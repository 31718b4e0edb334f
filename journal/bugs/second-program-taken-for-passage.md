# A multiplex of two programs was split at every program map

**Found by** an independent tester (a model) that rechecked the fixes for workers. It came with the fix for new program maps, and was never released.

**Symptom.** The title lost frames at each split, and 10 s lasted 8.9 s.

**Cause.** A stream counted as having one program, whose number can change, if its first 512 KiB had no map of another. At 24 Mbit/s that is 0.17 s.

**Fix.** The association table must list only one program, and the first six maps must all have its number.

**Cost.** The probe reads up to the sixth map, at most 16 MiB.

**Tests.** TestMapOfAnotherProgramStartsNoPassage.

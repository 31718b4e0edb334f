# When a version ends

## The problem

Testers (models) wrote 14 scripts against 15d1f199 in which a title lost its version, its index or a track although no segment was wrong.
Facts about a source were stored write-once under one version. To learn one, the code ended the version, and its successor forgot the rest.

## The rule

A version ends only on a purge, changed source bytes, or evidence that its output is wrong or cannot be continued. Damage, settings and added knowledge are no such evidence.

| A pass | Stores |
|---|---|
| Intact, equal output | Its record, and a manifest if that adds completeness, copied tracks or a change of stale subtitles |
| Intact, other output, or a chunk that the first probe lacked | The end of the version, and the manifest and record of the next |
| Lacks a chunk, and the stored probe did not | Its record, and a manifest only for a packet index. Jobs bypass that once the chunk is back |
| Lacks a chunk, as the stored sampled probe did | As if intact. That version ends at the repair in any case, and the pass can play more |

## Options

| For | Option | Result |
|---|---|---|
| What a pass learns | Overwrite the manifest | The store is write-once, and a digest-only segment needs the manifest under which it was built |
| | A new version | The bug |
| | Further indexes of the manifest track | The next probe revision needs indexes 6 and 7 |
| | **A sequence in a new track** | Old data has none, and needs no migration |
| A damaged pass | Clear its unread ranges after the repair | Its packet index keeps its holes |
| | Never store its manifest | Indexed MPEG-TS no longer plays past a lost chunk |
| | **Store it only for a packet index, and bypass it later** | Keeps both |
| Other settings | Plan the tracks again from cached facts | Saves a read in two rare cases, but omits every check that needs the packets |
| | **Read again** | |

## The model test

`TestRandomLifecyclesKeepTheInvariants` runs the real executor, encoder and archive on GCM chunks, with a store in memory. Its operations are passes, passes with a viewer, plays,
lost, swapped and foreign chunks, repairs, copies that change the ETags, subtitle edits, supersessions, restarts and changes of settings. After each it checks that:

- only a filled gap of its first probe has ended a version, and no manifest has changed or dropped a track;
- a pass reports damage exactly if there is some, and an original exactly if the title has one;
- the successor of an indexed version is indexed, and has the worker's settings;
- an intact title plays, with its current subtitles, and every stored digest can be rebuilt;
- a swapped or foreign chunk is refused.

Before the fixes, 5 of its 6 default histories failed. 90 histories found one fault, in the model: whether the probe of a tiny damaged file
reaches the gap depends on timing, so a pass can fail where a concurrent probe succeeds. Its sources are small, so other tests cover sampled probes and the gateway's look-ups.

    go test ./internal/worker/executor -run RandomLifecycles -lifecycle-seeds 30

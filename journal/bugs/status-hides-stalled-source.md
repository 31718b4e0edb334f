# Status did not name a stalled source

- **Found by** a model that checked status during source faults.
- **Symptom:** for 36 s, status said `healthy` while ready segments of a hung disk played, and `overloaded` while S3 stalled the reads of one
  object. With a viewer of that object's original, it said `healthy` in 9 of 12 reports.
- **Cause:** a gateway tested only one name in the root of the source, and a worker reported only the encodes that had failed.
- **Fix:** each node notes the reads that last 5 s plus 1 s for each 2 MiB, or that fail on a hung file system. Status names the node and the
  object during such a read, and for 15 s after its failure. A disk that nobody reads is not tested.
- **Cost:** one timer for each read of the source; not measured. A worker's report has a new field, which earlier schedulers ignore.
- **Test:** `TestStatusNamesAnObjectWhoseReadsStallOnAWorker` and `TestHungDiskIsReportedAndHidesNoDeletionOnAnother` in e2e.

The chaos runs had no fault of the source. The scenario `hung-source` adds one. With `--seed 3 --workers 3 --load 0.4`, 97a6821 had 16 late
waits of 72 on healthy titles, and a new title did not play within 90 s. This code had none of 126.

That result did not repeat: in a later run, 97a6821 failed only the check of status. Restarting the workers to empty their caches changed nothing in
two more. The six blocked jobs held all slots, but other titles played, probably by preempting them. The fault now requests 24 segments, more than
the workers can hold. A new title then did not play on 97a6821 in 2 of 2 runs, which is a dead end and fails CI. One of the two also had 16 late waits.
This code passed 4 of 4, but [new titles waited up to 9.2 s](many-stalled-titles-delay-others.md), so CI does not judge P4 in this run.

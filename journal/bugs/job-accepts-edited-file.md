# `index` and `warm` reported `ok` for an edited file that they had not read

- **Found by** a tester (a model) of the operator's tools, on real processes.
- **Symptom:** after an edit in place that kept the file's revision, both exited with 0 at once. Their own look-up then ended the version, which left the title without an index or segments.
- **Cause:** the job confirmed only the revision. The comparison of the file with the stored segments ran in the background, and a job that needed no publish never waited for it.
- **Fix:** before it works on a probed title, a job waits for that comparison (`Tracker.CheckContent`).
- **Not chosen:** the same wait after the work. The worker has compared the file at each publish, and a gateway with its own copy would read every new title again.
- **Cost:** after a change of a file's inode or change time, its result waits for a read of all that was encoded or indexed, four titles at a time.
- **Test:** `TestJobAcceptsNoRecordOfAFileThatWasEditedInPlace` in internal/gateway/httpapi.

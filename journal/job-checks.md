# An independent check of jobs, required indexes and damaged titles

A tester (a model) who wrote none of this code ran real clusters on four shared cores, at a machine load of 60 to 175. No time here is a benchmark.

## Found and fixed

| Finding | Cause | Fix |
|---|---|---|
| After one flipped bit in an age chunk, or its truncation, each new version of an indexed or small title answered 410, without end | A failed load failed all of its blocks: 4 MiB in a pass, up to 1 MiB in the cache. The probe recorded such a read as failed, a job repeated it with a smaller load, took its success for a repair, and superseded the version | Such a failure is marked, and the one block is loaded again. It costs a request for each read in a damaged chunk; missing chunks and GCM chunks cost nothing more |
| One worker with hung S3 requests blocked a damaged title for all 100 s of the test | [The confirmation had no timeout](bugs/probe-trusts-one-workers-missing-chunk.md) | It plays after 33 to 35 s in 3 of 3 runs. An `index` of such a title took 125 s. Beside a paused worker it played after 15 s, also before the fix |
| Identical 320x180 clips differed in `is_slow` | One sample of wall time, which is stored | A slow title is timed twice. Lasting contention still makes it slow; not measured again |
| `playhead status` showed damaged titles for only 30 s | Only its JSON had the list | It prints the latest 20 |
| In a full store, `jobs cancel --erase` erased the job and reported a failure, and `jobs cancel` named no remedy | The update of the list of jobs needs space | The erasure succeeds, and the refusal names it |

**Wrong guesses.** I first changed only the pass, and the truncated chunk still looped, because the cache had the same fault. Recording the whole piece as unread
would have moved the gap by up to 4 MiB for the gate and for the probe of a prefix. I also expected a job to give up on a damaged title while the second worker
is busy. It waits.

## What held

- `make demo` in a fresh clone: Chromium played both samples and made two seeks in each, with the subtitle of each position.
- Names with spaces, `%`, `~2F`, quotes, a newline, an escape, Latin-1 bytes and 254 bytes; nested, overlapping and empty directories; a link loop; text and empty files.
- Malformed, deeply nested and 9 MB bodies were refused within 0.1 s. Without a token, job requests get 401, and with a title's token 403.
- Two jobs during a deletion, two replacements, a purge, a source outage and a kill of all nodes, read through the second gateway: one right result for each title.
  Warmed segments needed no encode, except those that were purged afterwards. A cancelled job exits with 1.
- Two `warm` runs over a missing and a corrupt chunk blamed no worker, and damage in an original reached `status --check`.
- With `--require-index` and a pass of about 14 s, the built-in player named the cause after 8 s and started by itself, and ffmpeg played.
- With the fake encoder, a job of 400,000 named titles was created in 3.9 s, and read, listed, cancelled and erased in at most 0.13 s each. `index` of one title took 0.4 s.
- The steps for a large archive, on two titles of age chunks. Their repair step lacked `onboard --force`.

## Limits

- `damaged_titles` is lost with its scheduler. Only `is_indexed: false` and the job's results last.
- Job records hold the names of encrypted titles in plaintext, as documented.
- Not checked: the predictions of `playhead size` against a real job, and jobs under viewers' load.

# Admission had no cost estimate while all encodes used threads

- **Found by** the check in [sizing](../sizing.md), where sessions of a new cluster waited for admission at 61% load.
- **Symptom:** with 25 `scatter` viewers of MPEG-4 titles on `up --workers 3 --worker-slots 1` and four cores, the schedulers kept their initial estimate for the whole run.
  With 720p sources the cluster was overloaded, and nobody waited. With 360p sources, at 55% load, 63 waits were late, of up to 7.7 s.
- **Causes:** only single-threaded encodes were samples of the cost. A worker with more cores than slots uses threads for all must work, and a lagging queue has no other.
  A scheduler without a sample charges nothing, or else, once another has a load, the initial estimate of 1.3 s a segment. That makes cheap sessions wait,
  as a test shows. It fits the first report, whose long admission waits did not recur on the running cluster.
  `up` also gave every worker all cores. Must work then took about 1.4 times the slot time of look-ahead, so the backlog never ended.
- **Fix:** the slot time of a multi-threaded encode is a sample while the queue lags and the previous 8 used threads too, and for a scheduler that would otherwise charge
  the initial estimate. `up` divides the cores among its workers.
- **Result,** one run each on a shared machine: with the samples, the overload queues 11 sessions, and the run at 55% has 2 late waits. With one thread for each worker it has none,
  and the longest takes 0.7 s. On two further traces, both changes took the longest wait from 2.2 and 3.3 s to 0.7 and 0.6 s.
- **Cost:** on an idle `up` with several workers, a seek has fewer threads. Not measured.
- **Tests:** internal/scheduler/dispatch/threads_test.go and `TestWorkersOfOneMachineDivideItsCores`.

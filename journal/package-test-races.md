# Finding the package tests that fail by chance

## The problem

`TestLateLinesAreRateLimitedAndCountTheOmittedOnes` failed in CI. Virtual time fixes the clock, but not the order of the goroutines
that wake at one instant. Such a race fails in under 1% of runs, so a few repeats of a package do not find it.

## Causes

| Test | Failures before | Cause | Change |
|---|---|---|---|
| `TestLateLinesAreRateLimitedAndCountTheOmittedOnes` | 5 of 200 with `-race` | The product: an allowed line read the counter after later lines had been omitted | One mutex for the limiter and the counter |
| `TestNewcomersToAnOriginalWaitWhilePlayingViewersContinue` | 34 of 6,000 | The test read the number of held requests at the instant at which the request retries | `synctest.Wait` before the read |
| `TestRemuxesAreBoundedByTheMemoryLimit` | Only with random yields | The test counted remuxes that got the memory of a cancelled call before their own cancellation | It reads the count before it cancels |

## Methods

All runs shared four cores, with up to nine processes at once.

- **Repeats.** About 5,700 runs of test binaries, with `GOMAXPROCS` 4 and 32, found only the second race, and only once.
  Repeat processes, because `-count` does not redraw `wait.tickPhase` or hash seeds in package variables.
- **Random yields.** `go test -overlay` replaced two files of the standard library. `sync.Mutex` called `runtime.Gosched` before `Lock` and after
  `Unlock`, with a probability of 1/3 to 1/24 for each process, and `randomizeScheduler` was true. With `GOMAXPROCS` 1 to 4, the second race
  failed in 31 of 400 runs, 14 times as often, and the third appeared within two minutes. After the changes each passed 300 of 300.
  `allPoolsMu` must not yield: `sync.Pool` unlocks it while the goroutine is pinned, and the runtime then aborts.
- **The simulator was a wrong suspicion.** Two runs of `internal/bench/policy` gave equal digests for all 301 reports of its `simulate` helper.
  Its generators are seeded. So its bounds can change with the code, but did not vary between runs.

Eight tests of `httpapi` took 69% of that package's time under the race detector, because they sleep for up to hours of virtual time. They now run in parallel.

## A late line without its worker
`TestLateSegmentsAreLoggedWithTheirWorkerAndStages` failed once in a whole run. Its log shows that the gateway reached the second scheduler during the probe, so the title changed its owner,
and the new one had no record of the claim. The same happens at a failover, when those lines matter most. For a ready segment without workers, `Explain` now asks the other schedulers.
My first guess was the delay of a worker's report, but that is at most 0.3 s of the 1 s that the line waits.

# A saturated store stopped all claims, and admitted viewers stalled

- **Found by** an independent tester (a model) of heavy load.
- **Symptom:** with store links for a third of 200 viewers, health was `no worker takes claims` in up to 19 of 41 samples. Viewers rebuffered
  14 to 26% of the time, and an admitted viewer's seek took up to 19 s.
- **Causes:**
  1. The store defers publishes that have slack, and a worker stopped taking claims when any publish was 2.5 s old.
  2. The ledger takes the highest capacity of the last 3 s, and an unknown rate is infinite. So it admitted 136% of the store's rate.
  3. Runs, batches and the background share bypassed a worker's limit of publishes. The first 3 s queued 20 s of the store's work.
  4. Workers that waited for the store counted as lost. With no slots, nobody was suspended.
- **Fix:** a publish is overdue only from the end of its slack, and a background publish never. A worker with a publish older than 1 s requests
  one overdue claim at a time, and with a full queue it ends runs that have slack. Schedulers start no work with slack while the store's
  queue is over 1 s, and hedge a deferred publish that a viewer needs. The store's rate applies at once, and waiting workers stay capacity.
- **Attempts,** one run each on 5 shared cores:

  | Change | Rebuffering | `failing` samples | Longest admitted seek |
  |---|---|---|---|
  | None | 26% | 19 | 18.7 s |
  | Overdue from the end of the slack, and runs end | 35% | 11 | 26.2 s |
  | Also causes 2 and 4 | 7.2% | 9 | 12.6 s |
  | Also background publishes, single requests and the 1 s queue | 0.2% | 0 | 4.5 s |

- **Cost:** the background share yields to a saturated store. Look-ahead pauses during a store stall of over 1 s.
- **Four of nine store nodes dead,** with links of 12 Mbit/s and 40 viewers: k falls from 5 to 1, and the store's rate with it. After 14 s the latest
  30 sessions are suspended, and from 23 s on 13 to 15 play, which is all that the links carry. The others wait until the end, here 52 s.
  Before the fix 11 played for most of that time. No order of work can serve the rest.
- **Tests:** internal/worker/slots/publishes_test.go, internal/scheduler/dispatch/store_test.go, and `TestTheRateOfTheStoreAppliesAsSoonAsItIsKnown` in internal/scheduler/ledger.

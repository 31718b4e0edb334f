# A gateway stayed half idle after a surge, while thousands of viewers waited

- **Found by** a reviewer (a model) of the limits: one core delivered 36 to 51% as many segments to 15,000 viewers as to 5,000.
- **Cause:** the first queue stopped the starts at about 800 sessions of 3,500. They then grew by at most 5% a second, whatever the idle time. Also, up to half
  of the refusals passed the connection filter, and cost a connection of net/http each.
- **Fix:** the growth reaches 30% a second while no request waits for one of the gateway's resources. The filter accepts a connection only with its request, and passes
  only as many new sessions as can start. [saturation.md](../saturation.md#the-idle-time-after-a-surge) has the measurements.
- **Cost:** while sessions wait, a connection that sends nothing stays in the kernel for 10 s or more.
- **Tests:** `TestSessionsGrowQuicklyAfterASurgeUntilTheCPUIsBusy`, `TestSessionsGrowSlowlyWhileReadsQueue`, `TestOnlySessionsThatCanStartPassToAHandler` and
  `TestSaturatedListenerRefusesAStatementThatArrivesAfterItsConnection`.

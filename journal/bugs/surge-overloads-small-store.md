# A surge admits twice the viewers of stored originals that a small store carries

- **Found by** a tester (a model), on real processes, 3 of 3 runs, one of them on 15d1f199. Three store nodes had inbound links of 20 Mbit/s, which carry about 38 viewers of 1 Mbit/s.
  110 viewers arrived at two gateways within 3 s. 80 to 84 played, at half speed, and 26 to 40% of their segments took over 3 s. With arrivals over 45 s, 39 played and none was late.
  With a capacity of 60 viewers for each gateway, 3 of 4,669 segments were late.
- **Cause (read):** a meter is free below its initial window of 32 open operations, and needs two saturated samples to be full. So each gateway admits about 40 viewers before it has
  measured anything, and no admission is revoked. After 60 to 70 s of saturation, 5 to 11 more were admitted, probably because the base latency had absorbed the queue.
- **Fix:** the gateways share the initial window, and [a surplus of starts](../delay-or-queue.md#the-second-rule) sets the limit after one sample. The model admits 33 to 35 instead of 54 to 63. The real case was not repeated.
- **Test:** `TestASurgeAdmitsNoMoreThanASmallCapacity`.

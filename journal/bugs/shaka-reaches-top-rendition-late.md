# Shaka can stay below the top rendition for most of a minute (open)

- **Found by** the end-to-end tests, in two of three whole runs.
- **Symptom:** on a cold lecture with three renditions, Shaka at its defaults reached 1080p at 36 s and at 52 s, instead of within 20 s. Run without the other tests, three to five copies at once, it took 6 to 18 s in 22 of 22 runs, and later over 20 s in 3 of 6.
- **Wrong guess:** that parallel tests slowed the encodes. The run of 52 s came after the test had been made sequential.
- **Cause:** unknown. The gateway's CMSD estimate takes samples only from gaps of 2 to 500 ms between requests, so a low early value would last once the buffer is full. That has not been traced, and the rate of misses has not been compared with 15d1f199.
- **Attempt:** while Shaka waits for encodes it has two requests open, so each precedes the previous response and gave no sample. The gap now counts from the response before that one (`TestPlayerWithTwoOpenRequestsHasAThroughputWhileItWaitsForEncodes`). Four runs on a busy machine then took 8.1 to 8.4 s. That is too few to call it the cause.
- **Test:** `TestStockPlayersReachTheTopRendition/Shaka-within-20-s`, which is expected to fail at times. It was a plain assertion, so until the fix no browser test fails if Shaka never reaches the top rendition.

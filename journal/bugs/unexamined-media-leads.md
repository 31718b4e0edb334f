# Open: three wrong answers that were seen once

- **Found by** an independent tester (a model), who compared generated files with a sequential decode on clusters, up to 74fe60d. 97a6821 has each too.
- **Symptoms:**
  - H.264 with intra refresh, cut with `-ss -c copy`, has 12 to 22 corrupt frames in segment 0, with status 200.
  - In slow H.264 in ASF whose audio or video starts 1 s late, the audio is 2 s late at 1 fps, and 0.4 s at 5 fps.
  - One AVI of H.264 slides with B-frames plays 1 to 5 s early.
- **Causes:** not examined. No fix was tried, and there is no test.
- **A further lead:** after an upgrade from 97a6821, the review gave an intra-only AVI a new version, for dropped frames that were counted twice. Its old output was not checked.

# A coordinator that reached too few nodes stopped all encoding

- **Found by** an independent tester (a model). 97a6821 has it too.
- **Symptom:** of five store nodes, one was dead, and a second was cut off from two followers. 6 and 13 of 20 new titles failed or took over 3 s, and no
  worker took claims. With three nodes, of which one was full and cut off from one peer, 12 of 19 did.
- **Cause:** the second node could commit, so it stayed a coordinator, but it reached fewer than f + 1 nodes with space. Each retry of a publish of up to
  16 KiB went to the same node, for 60 s.
- **Fix:** a retry goes to the coordinator with the fewest failed attempts of that publish.
- **Result:** no title fails or is late in the tester's two variants, or in its control.
- **Cost:** while such a fault lasts, the publishes that start at that node wait once for the resend delay of about 0.1 s. `status` [names the cut](status-misreports-cut-links.md) since a later fix.
- **Test:** `TestSmallPublishLeavesACoordinatorThatReachesTooFewNodes`.

# One of two nodes did not exit on another cluster's directory

**Found by:** an independent tester (a model) of suspected bugs.

**Symptom:** It still ran after 20 s, and status called it unreachable.

**Cause:** An exit needed a foreign majority, which half of an even number never is.

**Fix:** A recovering node also exits if foreign nodes leave it no majority, and either one of them has started in its
cluster or this node is not at its recorded address. If all restart and both clusters recorded the same addresses, nothing
tells which side is wrong: neither serves, and status names the mismatch.

**Cost:** None is known; not measured.

**Test:** `TestOneOfTwoNodesExitsOnAForeignDirectoryWithoutServingIt`.

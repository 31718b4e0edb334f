# An isolated store node stopped retention

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Retention purged nothing, and `purge --unwatched-for` exited with 1, while one node was cut off from its peers.

**Cause.** The node failed to commit its watch times, with an error that failed the whole listing.

**Fix.** A node that cannot commit counts as down, which adds 30 minutes to the period. The status also showed the highest segment count of
any node, and so hid the purges. It now shows that of the newest index.

**Cost.** None.

**Test.** TestAdminRequestsSurviveACutOfOneNode.

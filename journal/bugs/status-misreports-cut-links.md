# Status hides a cut link, or advises to declare a running node lost

**Found by** an independent tester (a model) of the operator's tools, as two leads. Both were reproduced with nftables.

**Symptom.** A gateway or `purge` that was cut from one healthy store node advised `store declare-lost`. That command refused the running node, and told the operator to stop it.
With a cut between the two followers, status was `healthy`. If one of them was being replaced, `store wait` printed only "node 1 is repairing (100%)" for 45 s.

**Cause.** Status knew only the links of its own process.

**Fix.** `NodeState` lists the members that a node reaches, and those that it has not reached for 5 s. Status, `store wait` and `purge` name the link,
and advise `declare-lost` only for a node that no peer reaches. The repair of that replacement [uses a relay](repair-waits-for-cut-link.md).

**Cost.** Two integers in each heartbeat, which older nodes omit. A cut between store nodes makes the cluster `degraded`.
Until the next heartbeat after a node has stopped, status can call it cut; `purge` waits up to 3 s before it says so.

**Tests.** `TestStatusNamesACutLinkBetweenStoreNodes` and `TestStatusAdvisesDeclareLostOnlyIfNoPeerReachesTheNode`.

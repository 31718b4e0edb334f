# Retention kept superseded versions, and purged current titles

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The superseded version of a popular title stayed, and another title's current version was purged.

**Cause.** A gateway subscribes to each earlier generation to find the current one, and every subscription was a watch.

**Fix.** The subscription of a superseded version is a watch only while the gateway serves its segments, which it tells the store. Retention
ranks versions with the marker first.

**Rejected.** Ignoring all subscriptions of such a version, which could purge it under a viewer.

**Cost.** One more snapshot when a gateway starts or stops serving a superseded version. Gateways of earlier releases do not report that.

**Test.** TestRetentionPurgesASupersededVersionFirstUnlessItIsInUse, TestSupersededVersionIsInUseOnlyWhileItIsServed.

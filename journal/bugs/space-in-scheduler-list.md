# A space after a comma became part of an address

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With `--schedulers "A, B"`, nodes never reached B, so the loss of A was an outage.

**Cause.** List items were not trimmed.

**Fix.** The items of all comma-separated lists are trimmed, from every source.

**Cost.** None.

**Test.** TestListItemsAreTrimmed.

# `--capacity 1,5TB` meant 15 TB

**Found by** an independent tester (a model) of the operator's tools, by reading.

**Cause.** The size parser drops every comma.

**Fix.** A size flag accepts commas only between groups of three digits.

**Cost.** None.

**Test.** TestSizeFlagRejectsADecimalComma.

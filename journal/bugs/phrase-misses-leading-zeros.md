# The search `"week 2"` missed "Week 02"

- **Found by** an independent tester (a model) of the user's documents and pages.
- **Cause:** only unquoted numbers ignored leading zeros. A phrase was compared byte by byte.
- **Fix:** words and phrases have one parser, and zeros in a name can precede each number of a phrase.
- **Cost:** the block filters see a phrase only up to its first inner number; not measured.
- **Test:** `TestNumbersInPhrasesIgnoreLeadingZeros` in internal/gateway/titleindex.

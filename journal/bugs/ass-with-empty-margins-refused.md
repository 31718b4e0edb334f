# A SubStation Alpha file with empty margins had no track

**Found by** an independent tester (a model) of media, as a lead.

**Cause.** The parser requires an integer in each margin field, although the output has no margins.

**Fix.** Those fields are read as text. **Cost.** None.

**Test.** `TestParseFileAcceptsEveryFormatEncodingAndLineEnd`.

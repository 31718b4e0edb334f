# Four forms of a config file lost a section

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A gateway served without tokens if its `token-keys` were in a second YAML document, a list, an alias, or lacked the space after
the colon.

**Cause.** Only the first document was read, and a `gateway` value that was no mapping counted as the flag `--gateway` of another command.

**Fix.** Aliases are resolved. The other three forms are errors.

**Cost.** None.

**Test.** TestNoFormOfASectionIsIgnored.

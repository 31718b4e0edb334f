# `index` said `ok` for a title that a forced pass had just found damaged

- **Found by** a tester (a model).
- **Symptom:** with the chunk of the header missing, `index --force` gave `damaged`, and the next `index` read nothing and gave `ok`.
- **Cause:** a pass without a playable probe failed, and stored no record. The earlier, clean one remained the last.
- **Fix:** if the version has a record, such a pass appends one that names the cause. A version without a record still gets none, since a record without a manifest would count as a complete probe.
- **Cost:** an indexed title that has become unsupported is reported as `damaged`.
- **Test:** `TestKnownLifecyclesKeepTheInvariants/forced_pass_without_a_header`.

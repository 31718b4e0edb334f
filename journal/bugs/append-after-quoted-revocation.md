# An append restored a revocation with quotes or a comment

- **Found by** an independent tester (a model), on a running gateway.
- **How it showed:** after `echo 'sub bob' >>` to a file that ended in `sub "Grace H"` without a newline, both subjects got 200, without a fault. A comment in either line hid one of the two.
- **Cause:** a joined line was split only if neither part had a space or a comment.
- **Fix:** each part can have a quoted value and a comment.
- **Cost:** a comment that ends like `# pubsub bob` also revokes `bob`.
- **Comment lines** are split in the same way, where `sub` or `jti` directly follows other text.
- **Limit:** an append to `#` or `# ` gives the same bytes as an entry that was commented out, so no fix is possible. After any comment that ends with a space, it reads as prose.
- **Tests:** `TestJoinedRevocationsCanHaveQuotesAndComments`, `TestRevocationThatIsAppendedToAnUnterminatedCommentApplies`.

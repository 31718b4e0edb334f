# An append restored a revocation with quotes or a comment

- **Found by** an independent tester (a model), on a running gateway.
- **How it showed:** after `echo 'sub bob' >>` to a file that ended in `sub "Grace H"` without a newline, both subjects got 200, without a fault. A comment in either line hid one of the two.
- **Cause:** a joined line was split only if neither part had a space or a comment.
- **Fix:** each part can have a quoted value and a comment.
- **Cost:** a comment that ends like `# pubsub bob` also revokes `bob`.
- **Limit:** an entry that is appended to an unterminated line with only a comment remains part of that comment.
- **Test:** `TestJoinedRevocationsCanHaveQuotesAndComments`.

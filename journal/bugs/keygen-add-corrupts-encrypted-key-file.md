# `keygen --add` corrupted an encrypted key file

- **Found by** an independent tester (a model) of sources.
- **Symptom:** it exited 0, appended a key in clear, and changed each CR of the ciphertext.
- **Cause:** it accepted any line without another kind's prefix.
- **Fix:** it first loads the file with the nodes' parser, and refuses binary data. Every reader of key files refuses age, PEM,
  Ansible Vault and OpenSSL files by their first bytes.
- **Cost:** a token key file of binary secrets must be extended by hand.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/keygen/unreadable/encrypted_file` in e2e.

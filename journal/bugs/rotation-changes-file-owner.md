# A rotation as root locked the nodes' account out

- **Found by** an independent tester (a model) of sources.
- **Symptom:** after `sudo playhead keygen --add` and `rekey`, the key file and all manifests belonged to root, and titles
  answered 502.
- **Cause:** a replacement kept only the mode.
- **Fix:** `filereplace.CopyAccess` also keeps the owner, the group and the ACL, for titles, key files and certificates. If the
  account cannot, and the mode would lock them out, the command fails.
- **Cost:** not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/for_another_owner` in e2e.

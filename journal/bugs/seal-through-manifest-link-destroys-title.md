# `seal --force` through a link made the title unplayable

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** exit 0, with the chunks beside the link's target, or an age file over the manifest.
- **Cause:** commands took the format and the chunk directory from the target's name, and nodes from the link's.
- **Fix:** such a link is refused.
- **Cost:** a linked manifest in another directory cannot be replaced through its link.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/unreadable/linked_manifest` in e2e.

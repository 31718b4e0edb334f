# The player was blank while a title was probed or indexed

- **Found by** a tester (a model) of the player, with `--require-index`.
- **Symptom:** nothing for 8 s, then "The cluster is busy" on an idle cluster.
- **Cause:** the name came only from the title's description, and the heading only from the code `busy`.
- **Fix:** the name is decoded from the ID, a spinner shows, and the heading is "The title is not ready yet", above the gateway's cause.
- **Test:** "sees the name, a spinner and then the cause while a title is indexed" in `viewer.test.js`.

# The timeline caused seeks without a click

- **Found by** a tester (a model) of the player.
- **Symptom:** a right click, or the end of a drag that began elsewhere, was a seek.
- **Cause:** lanes act on `pointerup`, because each update replaces them and would lose a click.
- **Fix:** the press must have been that of the primary button on a lane.
- **Test:** "does not seek with the secondary button, or with a drag that ends on the timeline" in `viewer.test.js`.

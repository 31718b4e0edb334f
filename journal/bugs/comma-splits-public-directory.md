# A public directory with a comma in its name made other directories public

- **Found by** an independent tester (a model).
- **Symptoms:** the YAML item `"Lectures, Talks"` opened `Lectures` and `Talks` to anyone. So did the quoted flag of `playhead up`.
- **Cause:** the config file and `up` each passed an item that was already split to pflag, which reads it as CSV again.
- **Fix:** both quote the item, with one function.
- **Cost:** an item of a YAML list that held several values, such as `["a:1,b:2"]`, is now one value.
- **Tests:** `TestItemOfAYAMLListIsNeverSplit`, `TestUpPassesEachListItemOnUnchanged`.

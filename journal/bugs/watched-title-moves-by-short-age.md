# `--cold-after` below about 20 minutes moved titles that were being watched

- **Found by** a tester (a model), with `--cold-after 20s`.
- **Cause:** a watched title's committed time may lag by 30 minutes, whatever the age that it is compared with.
- **Not chosen:** recording all subscriptions before each check of the ages. Each node checks at its own time, and the subscription can be on another.
- **Fix:** a node renews its watch times at least three times within `--cold-after`, and a subscription waits for the commit of one that is older than two fifths of it.
- **Cost:** none at the default of 24 h. Below 30 minutes, one command for each watched title in each third of `--cold-after`.
- **Test:** `TestWatchedTitleDoesNotMoveByAShortAge`.

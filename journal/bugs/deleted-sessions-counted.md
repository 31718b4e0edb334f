# "Sessions" counted withdrawn ones for 30 s

- **Found by** an independent tester (a model) of the user's documents and pages.
- **Cause:** a deleted session stays in the table to order late statements, and the count was the table's size.
- **Fix:** `session_count` and `playhead_gateway_sessions` leave it out until it starts again.
- **Cost:** none.
- **Test:** `TestDeletedSessionIsNotCountedUntilItStartsAgain` in internal/gateway/sessions.

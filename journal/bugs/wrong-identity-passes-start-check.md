# A worker with a wrong identity can pass the start check

- **Found by** the project's own journal (keys.md).
- **Symptom:** tried with two one-slot workers, one with a wrong key, beside one plain title and before any identity was recorded.
  That worker started, but all 32 requests of 8 concurrent viewers got 200, on 97a6821 too, and `status` counted it as unhealthy.
- **Cause:** a plain title among the first 100 passes the check.
- **Fix:** none in the check. It cannot tell a wrong key from an archive whose only encrypted titles are foreign, for which the
  worker must start. The scheduler repeats a failed segment on another worker. With the healthy worker overloaded by 48 concurrent viewers,
  396 of 400 requests got 200, four `busy` and none a permanent error, and `status` named the wrong key.
- **Cost:** none.
- **Test:** `TestIdentities` in internal/credential/keycheck covers the check.

# A paused gateway died of SIGHUP

- **Found by** a chaos run, in [promise-checks.md](../promise-checks.md).
- **Try:** a shell started a gateway in its own process group, and exited. A gateway that was paused then died. A running one lived, and
  served the same bytes as before.
- **Cause:** the kernel sends SIGHUP to a process group that becomes orphaned while a member is stopped.
- **Result:** not changed. It needs an operator's shell and SIGSTOP, and equals a kill of the gateway, which breaks no promise.

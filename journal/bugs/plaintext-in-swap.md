# Plaintext could reach swap

- **Found by** the project's own journal (gateway-serving-path.md).
- **Symptom:** not reproduced: the test machine has no swap. Nothing kept the memory of nodes or of their encoders out of it.
- **Cause:** only core dumps were disabled.
- **Fix:** deploy/playhead@.service sets `MemorySwapMax=0`, which covers the node and its children under cgroup v2. `mlockall`
  would not cover ffmpeg, and needs a limit that nodes cannot raise. Nodes that run without the unit, and nginx's optional memory
  cache, need a machine without swap or with an encrypted one.
- **Cost:** a node at its memory limit is killed instead of swapping.
- **Test:** none; the setting was not tried with swap.

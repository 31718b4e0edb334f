# Late must segments during repair and growth did not recur

**Found by** chaos runs on few cores (fault-testing.md): up to 5.0 s in `destroy-minority`, and 8.0 s in `growth`.

**Tried** again with `playhead-bench chaos --workers 2` at 80% load, with all processes on four cores.

| Scenario | Late waits | Longest wait of a viewer |
|---|---|---|
| `destroy-minority --stores 9`, seeds 2 and 5 | 0 of 381 | 2.3 s |
| `growth` from 3 to 9 nodes, seed 3 | 0 of 167 | 0.7 s |
| `growth` from 3 to 15 nodes, seed 3 | 0 of 169 | 1.2 s |

Nothing was changed. These runs left two cores beside the workers' slots. Repairs still do not yield CPU, so a machine without spare cores
needs a lower `--repair-rate`.

# What `playhead up` does with its data directory

These problems came from using the commands as a new user would, with only the public interface.

## Growing the store

`up --stores 5` on a directory of 3 nodes was refused, and `playhead store add` needs running nodes, which only `up` can start there.
Editing `layout.json` showed that old and new nodes can start together with the longer peer list, and that adding a member is
idempotent. So `up` records the new count with a `growing` mark, starts all nodes, adds each as a member, waits for the repair and
then clears the mark. An interrupted run resumes. Recording the count only at the end would leave members that no later run starts.

`cluster.json` appears only after the repair, although the gateway serves meanwhile. A script may take that file as permission
to stop the larger minority.

`--stores 16` used to be recorded before any node had rejected it, after which the directory could never start. It is now checked first.

## Logs

Nodes wrote to their log files directly, without a bound. Truncating on a timer loses the lines before a crash, and rotating inside the
node would duplicate what systemd does in a deployment. The launcher now copies each node's pipe to a rotating file. It ignores write errors:
otherwise a full disk closes the pipe, and SIGPIPE ends the node. A stopped launcher [does not block a node](bugs/stopped-up-blocks-its-nodes.md).

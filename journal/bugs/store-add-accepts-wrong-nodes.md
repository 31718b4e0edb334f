# `store add` accepted a dead node, and a member's ID with another address

**Found by** a model that tried the operator's commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node that had just been killed became a member. A store of one node then has no quorum | Its last poll still counted as recent | The node must poll after the request has arrived | `TestNodeThatHasJustStoppedIsNotAdded` |
| `store add 1=OTHER` exited with 0, and added nothing | Only the ID was compared, so that the command can be repeated | It fails, before any change, unless the address is the member's | `TestRemovalAndRetentionPolicySurviveARestart` |

A node that dies during the command is an ordinary failure of a member.

**Cost.** Each addition takes 0.1 s longer.

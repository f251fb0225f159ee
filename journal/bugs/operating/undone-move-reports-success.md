# `node move` reported success after repair had undone the move

Status: fixed.

**Found by** a tester of the operator's commands. The new node died during the move, and repair moved the replica back. The command printed that it had moved, and exited 0.

**Cause.** The command waited for whichever groups the newest map had on the new node, and none counted as done.

**Fix.** `node move` and `node replace` wait for the groups of their own change. They fail if one is back on the old node, or has left a new node that is silent. A group that has gone from a running new node to a third had arrived, since only a whole group moves on.

**Cost.** None.

**Tests.** `TestAMoveThatWasUndoneIsNoSuccess`, and test/cases/operator/undone-move-reports-success.py.

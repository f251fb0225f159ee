# One offline move locked the operator's directory out of the running cluster

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. After `node set-address --offline` in the real directory, `revoke` got `UNAVAILABLE`, and no command took the move back.

**Cause.** [Each offline move draws an id](copy-acknowledges-originals-revoke.md), and so did the move back.

**Fix.** Once every node is back at its address in the map, the files get the id that they had. The command says that its files no longer reach the running nodes, and how to go back.

**Cost.** Until the move is handed out or taken back, that directory cannot revoke, and an operator must use `--cluster URL`.

**The script** first moved the node back to a service's port, which was not its first. It was corrected, still fails without the fix, and a second reader checked it.

**Rejected.** The command cannot refuse while the cluster answers, since the original of a copy answers too.

**Test.** test/cases/operator/offline-move-locks-operator-out.py.

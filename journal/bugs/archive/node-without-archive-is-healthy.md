# `status` was healthy although a node had missed `archive set`

Status: fixed.

**Found by** a tester of the operator's tools. A follower was restarted without its new node.json. `status` exited 0 until that node led. Its group then stopped archiving, and replays of roots that had left got no answer.

**Cause.** `GetHealth` only asked whether any node has an archive.

**Fix.** Once one has, each node that answers without one is a problem, by name.

`safe-to-restart` is unchanged, so it still lets a leader hand over to such a node. Refusing while any member lacks the archive would stop the rollout at its second node.
Refusing only for nodes that have it would hang a rollout that is begun again from its first node.

**Cost.** `status` exits 3 from the rollout's first restart to its last.

**Test.** `TestStatusNamesANodeThatHasMissedTheArchive`, which also finishes the rollout.

# A silent shard turned a root's row into a comment

Status: fixed.

**Found by** a tester of the operator's tools. The shard of `#4711 refund` did not answer, and `revoke --from` exited 0 without that root.

**Cause.** Only the cluster can tell a comment from an id. When it was silent, a pattern guessed, and the pattern allowed no space. Titles, other columns and the second reading of an ambiguous line also took silence for "no such root".

**Fix.** A shard counts as unreached if any such reading went unanswered. The pattern now only chooses the name of the saved set.

**Cost.** While a shard is silent, a list with comments or titles may wait and exit 1 although all its roots are cut.

**Test.** `TestSilenceDoesNotShowThatTextNamesNoRoot` and `test/cases/archive/silent-shard-turns-row-into-comment.py`.

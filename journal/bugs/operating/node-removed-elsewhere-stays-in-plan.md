# A node that was removed elsewhere still got new keys

Status: fixed.

**Found** by a tester of the operator's tools. `rotate` wrote the new master key into its directory, and `service add` chose its machine.

**Cause.** Only `Follow` dropped nodes, too late or never.

**Fix.** Every online edit of the plan begins with `ForgetRemoved`. `archive set` and `set-address --offline` do not.

**Test.** `TestANodeThatWasRemovedElsewhereIsForgotten`.

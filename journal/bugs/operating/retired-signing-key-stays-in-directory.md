# A retired signing key stayed in the operator's directory

Status: fixed.

Found by a tester of the operator's tools. After a `node replace`, the old node's keys.json kept the private key through every later rotation.

**Cause.** A rotation rewrote only the nodes in the plan. **Fix.** It also deletes the keys.json of every node that was removed. The first version took every other folder under nodes/, which a second reader saw could be an operator's backup.

**Cost.** None. **Test.** `TestARotationLeavesNoKeysOfAForgottenNode`.

# A restore brought back a declaration that had been withdrawn

Status: fixed.

A tester of the operator's tools found it. The description declared 504 final, and the owner had withdrawn that. After a restore from the same description, a revoke was acknowledged and the upstream then committed.

## Cause

A restore applied the description's declarations, and said that it had applied none.

## Fix

It applies none, and prints those that the lost cluster had. It also leaves out a resolver that the lost cluster had replaced.
Keeping those that the restore point has too would be wrong after a change of upstream, or a withdrawal in the last seconds.

## Cost

Until the printed commands are run, more permits stay open.

## Tests

`TestARestoreKeepsWhatRestrictsAndNothingThatEndsAPermit`.

# A period's bundle lacked a revoked root that a restore had ended

Status: fixed.

**Found by** a tester of the operator's tools. A revoke of two roots ended as forced, and the bundle of that period had only the quiescent one.

**Cause.** A key's later revoke was logged for a root that had finished or expired, and not for one that a restore had ended.

**Fix.** A restore marks its cuts as unattended too, and the command sends the revoke for them. The mark is made during the restore, so it is in the clusters that 0.7.0 restores.

**Test.** test/cases/archive/whole-bundle-lacks-restored-root.py.

# A key was reported retired while it was still the active one

Status: fixed.

Found by a tester of the operator's tools. After a refused `rotate token use`, `retire` exited 0, and the leaked key's tokens went on paying.

**Cause.** `retire` dropped the keys below the active one, and found none. **Fix.** It is refused if a newer key waits and there is nothing older to drop. **Cost.** None.

**Test.** `TestAKeyIsNotRetiredBeforeItsSuccessorIsUsed`.

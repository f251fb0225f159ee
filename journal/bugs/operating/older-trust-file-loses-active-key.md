# After an older trust.json was put back, an active key stayed out of it unseen

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. The next `service add` said to hand the file out, and certificates then failed to verify.

**Cause.** [A key that the file lacks now counts as removed](rotation-trusts-removed-key-again.md). Nothing tells a leaked key that was removed from a key that an old copy never had.

**Fix.** `service add` refuses while the file lacks a key that is in use, and names the step for each of the two cases. A rotation, which is the other command that hands the file out, replaces that key.

**Test.** test/cases/access/older-trust-file-loses-active-key.py.

# `verify` exited 0 for an old bundle that lacked a root

Status: fixed.

**Found by** a tester of keys and identities. Release 0.5.0 had bundled two of an incident's three roots.

**Cause.** An index from before cluster version 6 does not say what it covers, and had the status of a whole one.

**Fix.** Only a bundle whose index says that it is whole exits 0.

**Cost.** Every old bundle now exits 3. A script that accepts them can read `valid` and `quiescent` from `--json`.

**Test.** `TestVerifyCommand` and `test/cases/access/old-bundle-lacks-a-root.py`.

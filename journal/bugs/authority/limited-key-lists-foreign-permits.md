# A limited key listed the permits of another key's epoch

Status: fixed.

**Found by** a tester of keys and identities. It had reauthorized the root, and read the open permits of the pending epoch before its own.

**Cause.** The right was checked for the newest epoch, and the list went by the name.

**Fix.** The listed permits' epochs are checked, and the foreign ones are left out.

**Cost.** One more call to the root's shard, for a limited key.

**Test.** `test/cases/access/limited-key-lists-foreign-permits.py`.

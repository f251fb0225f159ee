# A bundle passed with data in a directory's entry

Status: fixed.

**Found by** a tester of the authority. `verify` accepted a bundle with an unlisted entry whose name ends in a slash.

**Cause.** Every such entry was taken for a directory.

**Fix.** Only an empty one is.

**Cost.** None.

**Test.** `TestWrongBundles`.

# A restore that met a full disk blocked every later one

Status: fixed.

A tester of the archive found it. The failed claim left an empty `generation-2`, and each later try said that its generation.json was missing.

## Cause and fix

Any folder of that name counted as a generation. Now an empty one does not.

## Tests

`TestTheEmptyFolderOfAFailedClaimIsNoGeneration`.

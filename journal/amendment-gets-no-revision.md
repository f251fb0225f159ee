# An amendment gave no event

A tester of the authority found it. Its cause, fix and tests are in [the account of the same bug in a restore](amendment-lost-in-restore.md).

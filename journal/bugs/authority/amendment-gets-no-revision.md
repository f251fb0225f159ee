# An amendment gave no event

Status: fixed.

A tester of the authority found it. Its cause, fix and tests are in [the account of the same bug in a restore](../archive/amendment-lost-in-restore.md).

# An early amendment left lists stale

A tester of load found it. Its cause, fix and tests are in [the account of the same bug in a restore](amendment-lost-in-restore.md).

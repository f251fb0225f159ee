# An early amendment left lists stale

Status: fixed.

A tester of load found it. Its cause, fix and tests are in [the account of the same bug in a restore](../archive/amendment-lost-in-restore.md).

# A foreign disk of release 0.4.0 still joined an upgraded cluster

Status: fixed.

A tester of disks found this hole in the first fix for [foreign disks](foreign-disk-joins.md). That entry has the cause, the fix and the tests.

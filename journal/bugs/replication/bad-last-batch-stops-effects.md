# One bad bit in a last batch made a node copy everything

Status: fixed.

A tester of disks found this in the first fix for [logs that have lost their end](emptied-logs-forget.md). That entry has the cause, the fix that replaced it, and the tests.

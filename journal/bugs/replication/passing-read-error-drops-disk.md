# One read error at a start discarded a sound disk

Status: fixed.

A tester of disks found this in the first fix for [logs that have lost their end](emptied-logs-forget.md). That entry has the cause, the fix that replaced it, and the tests.

# A node needs more memory to start than to serve

Status: fixed in part.

Found by a tester of disks and memory. Under a limit of 128 MiB, a node peaked at 120 MiB under load, and at 343 at its next start.

**Cause.** The start kept every record of every segment, spare ones too, until each replica had read its checkpoint. Each record pointed into its whole segment.

**Fix.** `last-batch` now says how far each group's store has come. A start copies only the entries after that, and keeps no segment (`internal/replica/recover.go`).
The same node then peaked at 122 MiB under load, and at 120 at its start. Opening the stores first would have done too, but one after another, or twice.

A store that turns out older than that lacks entries which the log could as well have trimmed, so its replica gets them from its peers.

**Test.** `TestAStartHoldsNothingOfTheLogThatTheStoreHas`.

**Not covered.** The first start on a disk of 0.4.0 has no such record, and holds every entry of the log, as that release does.

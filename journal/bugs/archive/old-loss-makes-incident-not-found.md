# After one accepted loss, a pack that is away for a moment makes an incident NOT_FOUND, and `audit` exit 0

Status: fixed.

**Found by** a tester of the operator's tools.

**Kind.** Wrong answer.

**Promise.** "A call that needs a lost part that has left the nodes gets `UNAVAILABLE`". docs/archive.md tells later losses from the accepted one.

**Trigger.** `archive set --accept-loss` was run once, before any of these roots existed. Later a shard's packs are away for a moment. `GetIncident` gives the final `NOT_FOUND`, and `audit --action revoke` exits 0 with 200 of 600 revokes and an event `lost`. The script renames the folder. By reading, each later move does the same until the packs are fetched. This was a lead in bugs/archive.

**Seen.** Every run. With no accepted loss, they are `UNAVAILABLE` and exit 1.

**Cause.** `Folder.explain` asked only whether accepted-loss.json exists.

**Fix.** A read goes by that record's list once it has one. Until then, it gives up no pack that was written after the record, which the pack's locations say, and none that the place had when the loss was accepted, which the first record lists as `kept`.

**Cost.** From cluster version 7, each upload of a pack makes one more small read for each generation, and a location has one more field. The first `--accept-loss` lists the place's packs, and a read of a missing pack reads that list.

**Rejected.** Giving up only listed packs would make the audit log unreadable in a cluster that has accepted its loss only once.

**Tests.** test/cases/archive/old-loss-makes-incident-not-found.py and test/cases/archive/accepted-backup-makes-incident-not-found.py.

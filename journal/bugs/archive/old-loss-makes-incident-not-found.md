# After one accepted loss, a pack that is away for a moment makes an incident NOT_FOUND, and `audit` exit 0

Status: open.

**Found by** a tester of the operator's tools. No fix has been tried.

**Kind.** Wrong answer.

**Promise.** "A call that needs a lost part that has left the nodes gets `UNAVAILABLE`". docs/archive.md tells later losses from the accepted one.

**Trigger.** `archive set --accept-loss` was run once, before any of these roots existed. Later a shard's packs are away for a moment. `GetIncident` gives the final `NOT_FOUND`, and `audit --action revoke` exits 0 with 200 of 600 revokes and an event `lost`. The script renames the folder. By reading, each later move does the same until the packs are fetched. This was a lead in bugs/archive.

**Seen.** Every run. With no accepted loss, they are `UNAVAILABLE` and exit 1.

**Cause.** `Folder.explain` in internal/core/archive/reads.go asks only whether accepted-loss.json exists.

**A fix to try.** Go by its list of objects once it has one. Until then, give up only what was written before the loss.

**Test.** test/cases/archive/old-loss-makes-incident-not-found.py, which is expected to fail.

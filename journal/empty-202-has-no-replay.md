# A 202 with an empty body replayed as `IN_PROGRESS`

Found by reading the Python guard. The Go and TypeScript guards did the same, where a 202 with a body replays as `open`.

**Cause.** The sink took an open permit with no result for one with no answer. It cannot go by the status alone, since it also drops an answer for which it has no room.

**Fix.** The node that takes such a settlement marks it as an empty answer, with a flag that every release stores. It changes no state but that flag, so a mixed cluster agrees.
A stand-in for the empty body was not used: the ledger would keep it, and older SDKs would return it.

**Limit.** A sibling with the same key and payload still gets `IN_PROGRESS` until the permit ends. Admitting it changes what a log's replay does, which needs a new cluster version.
So does the same key after an empty result of the kind `started` that has no status.

**Tests.** `TestA202WithNoBodyIsReplayed` in client, and `outside answers` in test/integration/sdksuite.

test/cases/disks/sibling-of-empty-202-waits.py shows what is left.

# A 202 with an empty body replayed as `IN_PROGRESS`

Status: fixed. [The proxy's last case](../../proxy-small-stalls.md) followed later.

Found by reading the Python guard. The Go and TypeScript guards did the same, where a 202 with a body replays as `open`.

**Cause.** The sink took an open permit with no result for one with no answer. It cannot go by the status alone, since it also drops an answer for which it has no room.

**Fix.** The node that takes such a settlement marks it as an empty answer, with a flag that every release stores. It changes no state but that flag, so a mixed cluster agrees.
A stand-in for the empty body was not used: the ledger would keep it, and older SDKs would return it.

**The sibling.** One with the same key and payload still got `IN_PROGRESS` until the permit ended, since only an answer with a body admitted it.
From cluster version 5 an empty answer does too, and so does one for which there was no room. The stored report is marked, since a checkpoint must not admit the sibling of an older answer on only some replicas.

**Limit.** An empty result of the kind `started` that has no status is not known to be an answer. Nor is a proxy's 202 that is too long to keep. Their keys and siblings get `IN_PROGRESS` until the permit ends.
test/cases/proxy/sibling-of-long-202-waits.py shows the second. No fix was tried: the flag that admits a sibling also replays an empty answer, which would be false here.

**Tests.** `TestA202WithNoBodyIsReplayed` in client, `outside answers` in test/integration/sdksuite, and `TestAnAnswerWithNoBodyAdmitsTwins` in internal/core/sink.

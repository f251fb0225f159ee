# A rebind that was refused as `TOO_LARGE` happens later, and its carrier outlives the revoke

Status: fixed.

**Found by** a tester of the core, who followed an untried lead with one stalled link between two authority nodes.
A single `Rebind` to a full root went to a node whose link to the shard's leader had stalled. After about three seconds that node answered `TOO_LARGE`.
A seal then made room, the link came back, and the carrier was rebound. It went on committing after its birth root's acknowledged revoke, although its caller had been told that nothing moved. That revoke does call it `rebound`.
With `--create`, a `CreateRoot` that a block refused as `FORBIDDEN` makes a live root once the block is lifted.

docs/api.md promises that `TOO_LARGE` and `FORBIDDEN` change nothing, but for the carriers that a failed `Rebind` lists. The cause of the refusal has to pass while the link is still stalled, so the window is short.

**Cause.** `relay.Retry` in internal/server/relay/ask.go sends a write again when its first attempt times out, and the second goes through another node. It returns any refusal that is not temporary as it is, although `call.uncertain` is set, and so does `Call.Qualify`.
That is right only for a refusal that lasts, such as `REVOKED`. A full manifest, a block and an epoch that does not exist yet can all pass before the first attempt arrives.
The Go client's `verdict` turns such refusals into `OUTCOME_UNKNOWN` after an uncertain attempt of its own, and cannot know of the node's.

Release 0.6.0 has it too, for both calls.

**Fix.** After a write that got no answer, `Call.Qualify` turns `TOO_LARGE`, `FORBIDDEN` and `NOT_FOUND` into `OUTCOME_UNKNOWN`, whose message has the refusal. `Retry` passes every refusal through it, so this covers each write that a node relays.

**Cost.** A request that meets both an election and one of these refusals no longer gets a definite answer at once.

**Tests.** `TestARefusalThatMayPassDoesNotSpeakForAnUnansweredWrite` and [the case](../../../test/cases/archive/refused-rebind-lands-later.py).

# A revoked Temporal parent's `defer cancel()` cancels its rebound child

Status: fixed. See [steps move with their parent](../../steps-move-with-their-parent.md).

**Found by** the tester of workflows. It is open.

**How it shows.** A Go parent returns an activity's `REVOKED` before the next sweep. Its deferred `cancel` ends a child that
is certified `rebound`. If the sweeper comes first, the child goes on. No effect is doubled or let through.

**Cause.** `childTap` holds a cancellation back only once the sweeper has cancelled the parent. `spareChildren` asks whether
the parent is revoked only after its deferred calls have run.

**Attempts.** The first was only weighed. The second is a fix left to finish.

- Hold it back once an activity has failed with `REVOKED`. That does not prove the parent revoked: a live, rebound parent
  gets the same from a half-done activity, and would lose its own cancellations.
- Ask the cluster before each cancellation of a child. A Go prototype, which runs `rootfenceIsRevoked` from
  `RequestCancelChildWorkflow`, made the script pass. It was not kept: by reading, a live parent that cancels an `ABANDON`
  child and returns would close before the answer, and lose the cancellation. It also needs the same in TypeScript.

With the child started in a disconnected context, the script passes.

**Test.** `test/cases/mcp-temporal/temporal-deferred-cancel-ends-rebound-child.py`. It races with the sweeper.

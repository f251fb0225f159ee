# A revoked Temporal parent's `defer cancel()` cancels its rebound child

**Found by** the tester of workflows. It is open.

**How it shows.** A Go parent returns an activity's `REVOKED` before the next sweep. Its deferred `cancel` ends a child that
is certified `rebound`. If the sweeper comes first, the child goes on. No effect is doubled or let through.

**Cause.** `childTap` holds a cancellation back only once the sweeper has cancelled the parent. `spareChildren` asks whether
the parent is revoked only after its deferred calls have run.

**Fixes that were weighed.** Neither was written or run.

- Hold it back once an activity has failed with `REVOKED`. That does not prove the parent revoked: a live, rebound parent
  gets the same from a half-done activity, and would lose its own cancellations.
- Ask the cluster before each cancellation of a child. That looks right, but it adds a step to histories, so it needs a
  version mark, an answer for outages, and replay tests in both languages.

**Test.** `test/cases/mcp-temporal/temporal-deferred-cancel-ends-rebound-child.py`. It races with the sweeper.

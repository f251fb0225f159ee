# An agent with only unprotected tools ran on after a revoke

Status: fixed.

It was a known issue, which a tester of the adapters reproduced. The agent called its model 47 times after the acknowledgement.

**Cause.** An agent learned of a revoke only from a refusal.

**Fix.** If an agent has made no call since its model's last turn, it asks the new method `CheckCarrier`, which needs no key. The agent goes on if no answer comes.
The method speaks only of revoked roots. Under a live root an ended carrier may merely be sealed, and its retry must still get its first answers. A spawn as a probe would have needed no new method, and would have added a carrier for each turn.

**Cost.** One read at the authority for each such turn.

**Test.** `test/cases/adapters/agent-runs-on-after-revoke.py`.

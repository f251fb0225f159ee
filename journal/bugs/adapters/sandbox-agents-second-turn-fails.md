# A fenced SandboxAgent's second turn failed as INVALID

Status: fixed.

Found by a tester of the adapters. The turn was taken for a restored state.

**Cause.** The runner asks a clone of such an agent for its prompt, so the adapter never saw the turn begin.

**Fix.** The wrapper of `Runner.run` knows whether a turn is restored. A clone's prompt also checks the carrier, but only while its original is the active agent, so a user's clone gets no second carrier.

**Cost.** None.

**Test.** `test/cases/adapters/sandbox-agents-second-turn-fails.py`.

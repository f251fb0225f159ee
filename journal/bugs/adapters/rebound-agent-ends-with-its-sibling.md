# A rebound agent got REVOKED once its sibling had met the revoke

Status: fixed.

Found by a tester of the adapters. The rebound carrier's write never left the process.

**Cause.** An ancestor's refusal was passed down to all of its descendants.

**Fix.** Only a carrier that has no token yet inherits a refusal. The others learn from their own calls.

**Cost.** None.

**Test.** `test/cases/adapters/rebound-agent-ends-with-its-sibling.py`.

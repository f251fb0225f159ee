# A finished rebound carrier held a revoke without end

Status: fixed.

Found by a tester of the gateway's fixes. A task waited for a confirmation, and its carrier was rebound and then finished. The first root's revoke stayed pending. No release had this bug.

**Cause.** After [an attempt to spare a rebound carrier's task](rebound-tasks-question-is-declined.md), the resolver waited for as long as the carrier had a live root, although no answer could come.

**Fix.** The attempt was undone.

**Cost.** The revoke declines the task's question, as in 0.6.0.

**Test.** test/cases/connectors/finished-rebound-carrier-holds-revoke.py.

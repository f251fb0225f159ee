# A Temporal activity that paid under a root it was rebound to paid again

Status: fixed. Successors have since been [replaced by steps](../../steps-move-with-their-parent.md).

**Found by** the tester of workflows.

**How it showed.** A workflow and its activity were rebound to a second root, under which the activity paid. The workflow
alone was rebound to a third. When the second root ended before the first, or with it, the activity's next attempt got a
new carrier and paid again.

**Cause.** Both interceptors took `rejected` in the first root's certificate for "never acted". It means only "did nothing
under this epoch".

**Fix.** A carrier is not idle if it or a descendant is `shared`. That also covers descendants born under the other root,
since their parent is shared. No workflow command changes, so histories replay as before.

**Cost.** An activity that was rebound, did nothing, and lost all its roots while its workflow lives now fails with `REVOKED`.

**Tests.** `TestACarrierThatAnotherRootHeldIsNotIdle`, and `sdk/temporal/test/carriers.test.ts`.

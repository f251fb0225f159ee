# A guard's second `Close` said that all was settled

Status: fixed.

**Found by** a tester of the clients, from reading. The first had given up on a settlement, and the second returned nil.

**Cause.** It looked only at the calls that were still being retried. TypeScript's did the same. Python keeps the calls that it gave up, so it was right.

**Fix.** Both remember that they have given one up.

**Tests.** `TestCloseReportsASettlementThatNeverArrived`, and "close says that permits may stay open" in TypeScript.

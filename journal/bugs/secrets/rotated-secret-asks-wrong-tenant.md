# A secret that was changed to another tenant's ended permits

Status: fixed.

**Found by** reading the code: a line that is marked `secret` was in no permit's fingerprint, so the new tenant's resolver voided the old one's attempts.

The cause, the fix, its cost and the test are in [the account of an unmarked key](unmarked-key-asks-wrong-tenant.md).

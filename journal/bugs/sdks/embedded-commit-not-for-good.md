# Commit returned a receipt that was not for good

Status: fixed.

Found by a tester of the clients. An embedded upstream answered 429, and `Commit` returned `not_processed` with no error. An agent that follows the guide drops that effect.

**Cause.** The node passed on whatever the guard returned. **Fix.** `not_processed` is `UNAVAILABLE`, and `open` is `IN_PROGRESS`. Clients retry both.

**Cost.** A caller no longer gets a 202's body while its permit is open. **Test.** `TestCommitGivesOnlyAReceiptThatLasts`.

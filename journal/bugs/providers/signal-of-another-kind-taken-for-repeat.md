# An event was taken for a repeat of one of another type

Status: fixed.

**Found by** a tester of the authority. After a `session-revoked`, an `account-disabled` with the same `jti` and subject got 202, and the person's other root went on.

**Cause.** The digest that [does not depend on labels](signal-repeats-after-upgrade.md) lacked the event's type.

**Fix.** It has the types of all the token's events, so `--event` does not change it. It costs nothing.

**Test.** `TestAnEventOfAnotherTypeIsNoRepeat`.

# An undefined label widened a revoke to a whole team

Status: fixed.

A tester who followed the guides revoked `{ team, user: event.user }` with no user in the event. Every root of the team was revoked and blocked.

**Cause.** `JSON.stringify` drops `undefined`, and turns a `Map` into `{}`.

**Fix.** Every call that takes labels refuses a value that is no string. The neighbours have the same mistake, so `roots`, `labels`, `issuer`, `suspension` and `suspendedBy` are refused too if they are present and undefined. So is Python's `issuer=None`.

**Cost.** A program that passed such a field as `undefined` must leave it out. **Test.** "a label or a selector that JSON would drop is refused", in sdk/typescript.

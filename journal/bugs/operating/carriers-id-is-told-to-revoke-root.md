# `revoke` said that a carrier stops only with its whole root

Status: fixed.

**Found by** a tester who worked as a new user, and gave `revoke` a carrier's id without `--carrier`. Following the advice would have ended every sibling.

**Cause.** The message was older than stops.

**Fix.** It names `revoke --carrier` first, and the root second.

**Test.** [The case](../../../test/cases/user/carriers-id-is-told-to-revoke-root.py).

# A child that started without a carrier fails although it was rebound

Status: open.

Found by a tester of the connectors. The child started in a full root, got its carrier after a seal, was rebound alone, and failed with `REVOKED`.

**Cause.** Its header has its parent's token, from which each activity spawns the child's again. A revoked parent must not get the token of a child that lives on.

**What was considered.** As a step the child could not be rebound alone, but a step cannot have steps, so its activities would not move. To fail or hold the start would stop children that need no token, which run today. The child could record its token once it has one, but the sweeper reads only the start's header, and would cancel it. None of these was built. Rebind the parent's carrier too.

**Test.** test/cases/connectors/child-of-full-root-is-lost-despite-rebind.py, which is expected to fail.

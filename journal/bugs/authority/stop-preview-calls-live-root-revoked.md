# The preview of a sealed carrier's stop called its live root revoked

Status: fixed.

**Found by** a tester of the authority. The dry run printed "All of run/1 is revoked already: live."

**Cause.** A dry run returned before the check for a sealed carrier, and was answered with the root.

**Fix.** Both kinds of call pass `checkStop`. After `REVOKED` the command no longer says that the carrier may still act.

**Test.** [The case](../../../test/cases/authority/stop-preview-calls-live-root-revoked.py).

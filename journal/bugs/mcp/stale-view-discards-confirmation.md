# A stale view threw away a person's confirmation

Status: fixed.

Found by a tester of the connectors. The authority was paused for 5 s as the person answered. Nothing was bought, and the key replayed the tool's error.

**Cause.** It is that of [the suspension's bug](suspension-discards-agents-confirmation.md).

**Fix.** The gateway keeps the response, and checks again until the question's deadline.

**Cost.** An outage past that deadline still fails the call.

**Test.** test/cases/connectors/stale-view-discards-confirmation.py.

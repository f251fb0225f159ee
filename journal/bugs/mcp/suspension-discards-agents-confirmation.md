# A suspension threw away an agent's confirmation

Status: fixed.

Found by a tester of the connectors. A root was suspended while a tool waited for a confirmation. The tool got an error in place of the agent's `accept`, and the key then replayed that failure. The revoke of a rebound carrier's first root did the same.

**Cause.** `ask` declined at any refusal of its check, and at the fence of the permit's root.

**Fix.** `ask` watches the carrier under all its roots. Under a suspension the response passes only if [the suspension waits for the call's permit](confirmation-passes-acknowledged-suspension.md). Any other passing refusal is tried again until the question's deadline.

**Cost.** The first root's revoke waits for a rebound agent's response, for up to three quarters of `--timeout`.

**Test.** test/cases/connectors/suspension-discards-agents-confirmation.py.

# A confirmation made a tool pay after an acknowledged suspension

Status: fixed.

Found by a tester of the gateway's fixes. A tool asked for a confirmation. Its carrier was rebound, the first root was revoked, and the new root's suspension succeeded. The agent then accepted, and the tool paid. No release had this bug.

**Cause.** [The fix for lost confirmations](suspension-discards-agents-confirmation.md) took an open permit for proof that no suspension had succeeded. But the permit was under the first root, for which the new root's suspension does not wait.

**Fix.** A suspended agent's response passes only if the sink lists the call's own permit as suspended and not fenced. Otherwise the gateway keeps it until the resume or the question's deadline.

**Cost.** A suspension past that deadline fails the call.

**Test.** test/cases/connectors/confirmation-passes-acknowledged-suspension.py takes minutes, so CI runs it as confirmation-passes-within-short-timeout.py.

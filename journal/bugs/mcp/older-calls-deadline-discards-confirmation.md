# An older call's deadline threw away a new call's confirmation

Status: fixed.

Found by a tester of the gateway's fixes. A tool asked on the session's own stream while other calls were in the last quarter of `--timeout`. The question was declined at once, and the key was used up. Release 0.6.0 does this too.

**Cause.** The gateway gave the question to any running call, and used that call's deadline.

**Fix.** It tries the call with the latest deadline first.

**Cost.** If an older call asked and the agent is silent, that call can time out before its question is declined.

**Test.** test/cases/connectors/older-calls-deadline-discards-confirmation.py.

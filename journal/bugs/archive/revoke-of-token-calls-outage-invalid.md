# During an outage, `rootfence revoke TOKEN` calls the token invalid input

Status: fixed.

**Found by** a tester of the operator's tools. docs/cli.md says that a leaked token may stand for its root. While the token's shard had no majority, the command ended with "INVALID: a root's id has a token or an API key in it, which auditors could read; leave that out". The cluster had no archive. The same command succeeded once the nodes were back. So an operator in an incident is told that the command is wrong, and not that it must be repeated, and a script that repeats on `UNAVAILABLE` gives up and leaves the root live.

**Cause.** `revokeUnseen` in internal/cli/revokeunseen.go runs after every passing error of the plan. Since 436c7127 it first refuses any argument with a secret, before it has asked whether the cluster waits for the archive, and that refusal takes the place of the real error. During a real wait the advice is wrong too, since it names neither the wait nor the root's id as the way out.

Release 0.6.0 says "UNAVAILABLE: authority.0 did not answer; try again".

**Fix.** The command looks for a secret only once it knows that the cluster waits, and still before it saves or sends anything. That refusal is now `UNAVAILABLE`, and names both ways out. It costs nothing.
[The fix that caused this](unseen-revoke-saves-token.md) was tried only during a wait, although its function runs after every outage.

**Test.** [The case](../../../test/cases/disks/revoke-of-token-calls-outage-invalid.py).

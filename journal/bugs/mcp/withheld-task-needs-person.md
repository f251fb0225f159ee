# A withheld task held the revoke until a person came

Status: fixed.

Found by a tester of the connectors. The authority was paused while a server answered with a task, so the gateway withheld the answer. The task ended, and the revoke stayed pending.

**Cause.** The gateway looked for the task in the agent's answer, from which the server's result had been dropped.

**Fix.** It takes the task from the server's reply. The id could be a secret, so the ledger's reference says only `withheld`.

**Cost.** None was found.

**Test.** test/cases/connectors/withheld-task-needs-person.py.

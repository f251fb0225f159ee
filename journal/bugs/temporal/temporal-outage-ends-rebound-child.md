# A revoked parent ended its rebound child while the authority was silent

Status: fixed.

A workflow asks the cluster whether it is revoked before it cancels a child, and before it closes with children running. If it got no answer and had met no `REVOKED`, it took itself for live.
A revoked parent then ended a child that had been rebound to outlive it.

**Cause.** Neither guess is right for both parents. A live one that stays open across workflow tasks [loses signals](temporal-closing-run-drops-signals.md), and a revoked one that closes ends its child.

| option | verdict |
|---|---|
| Ask a sink, which knows of every acknowledged revoke | It narrows the case, but a worker can be cut off from the sinks too |
| Start every child as `ABANDON`, and let the sweeper apply the close policy | The sweeper is optional, and cancellations would still be guessed |
| Fail the workflow task with a panic | A Go worker can be set to fail the workflow on a panic |
| **Fail the workflow task in a way that no setting changes** | Chosen |

**Fix.** The workflow does not guess. Its task fails, so Temporal discards all of it and later runs it again, with any signal that came meanwhile.
In Go the interceptor schedules an activity without a timeout, which the server refuses. The activity's name says why, and appears in the history.
In TypeScript it throws while the activation is concluded, which is outside the workflow's code. A history of release 0.5.0 that has an unanswered question replays as it ran.

**Cost.** While the authority is silent, a live workflow can neither cancel a child nor close before its children. It could start no activity then either.
Afterwards it goes on at Temporal's next attempt of the task. As after any failed task, the local activities of that task run again.

**Tests.** The scenarios `outage` and `revoked in an outage` in test/integration/temporal, for both languages. They used to require that a live parent closes during the outage.
They now require that it stays open, and then closes in the one task that has its last signal.
The fix also showed a fault in the second scenario. Its "live" parent had never been rebound, since a prefix of its name matched its child, and only the old guess had let it close.
A second reader gave the tests' Go worker the panic policy `FailWorkflow`, and both scenarios still pass.

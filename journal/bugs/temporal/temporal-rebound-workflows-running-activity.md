# A rebound workflow's running activity stopped with the first root

Status: fixed. See [steps move with their parent](../../steps-move-with-their-parent.md).

Found by a tester of the Temporal interceptors. The workflow was certified `rebound`, and then failed with its activity's `REVOKED`.

**Cause.** An activity is a carrier of its own, born under the root that held its workflow then. Rebinding the workflow does not rebind it.

**Fix.** If the workflow still has a root, that `REVOKED` is retryable. A later attempt gets a new carrier, named after the old one and its root,
once the final certificate has the old one and all its descendants as `rejected`. So nothing is done twice, and the old carrier never acts.
The worker does not run the activity again by itself, since the first run may have changed its arguments.

**Cost.** It spends attempts until the certificate is final, so an activity that allows only one still fails. Each retry of any activity reads its root once.
A worker that cannot reach the cluster after a `REVOKED` leaves the activity retryable.

**Test.** The scenario `running activity`, in test/integration/temporal.

## What stays open

An activity that has made one effect, and has another to make, still fails. test/cases/mcp-temporal/temporal-half-done-activity-stops.py shows it. The operator must rebind it with its workflow.

No interceptor can fix this. An activity may take its token once, and send it anywhere with any key. To finish, it needs a token under which its first key is a replay and its second acts.
Keys belong to a carrier, so the first needs the old carrier. That one was not rebound, so it must not do the second.
Only the services could serve both, if a carrier could inherit another's keys. That would be a new kind of token, which every ledger and certificate would have to know.

| attempt | why it fails |
|---|---|
| Run it again under a new carrier | Keys belong to a carrier, so the effects that it has already made would be made again |
| Have `Token` return a new carrier's token after the revoke, in the same attempt | We built this, and the script passed. But an activity that sent one key before the revoke and again after it, as any retry does, paid twice |
| Have the client send a refused effect again under a new carrier | It reaches only `Commit`. A token in an HTTP header or a database call does not pass through the adapter |
| Give activities the workflow's token | Activities with a constant key become replays of each other, and a certificate no longer shows them |
| Have the worker rebind it | A worker would need an operator's power to keep work alive through a revoke, and it cannot know that the operator wanted this activity too |

Two neighbours stay as they are. A child that release 0.3.0 started has only its parent's token, and a revoked parent is never given a rebound child's.
And a reset repeats the effects after its point, which is [what a reset asks for](../../a-workflow-holds-its-own-carrier.md#resets).

# A rebound workflow's running activity stops with the first root

This is open. An activity is a carrier of its own, born under the root that held its workflow then. Rebinding the workflow does not rebind it, so the revoke fails it with `REVOKED`.
The certificate is true: it calls the workflow rebound, and not the activity.

We found no fix that the interceptor can make.

| attempt | why it fails |
|---|---|
| Run the activity again under a new carrier | Keys belong to a carrier, so the effects that it has already made would be made again |
| Give activities the workflow's token | Activities with a constant key become replays of each other, and a certificate no longer shows them |
| Have the worker rebind it | A worker would need an operator's power to keep work alive through a revoke, and it cannot know that the operator wanted this activity too |

So the operator rebinds a workflow's running activities with it, as the guide says.

Two neighbours stay as they are. A child that release 0.3.0 started has only its parent's token, and a revoked parent is never given a rebound child's.
And a reset repeats the effects after its point, which is [what a reset asks for](a-workflow-holds-its-own-carrier.md#resets).

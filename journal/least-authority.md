# Scopes, sealed tokens and limited revokers

A carrier with a service could make any call there, and a revoker's key could stop any tenant's roots.

## Where a scope is kept

| option | against |
|---|---|
| in the manifest, and fed to the sinks | A sink knows no carrier today until it acts. Every spawn would write to its partitions |
| after each service's MAC, as a layout is | Old clients would pass it on, but it is repeated for up to 64 services |
| a chain of MACs, as in macaroons | A holder could narrow offline, but every check pays one more HMAC for each caveat |
| **at the end of the claims** | Only the authority can add one, and a client of 0.3.0 calls the token damaged |

The MACs already cover the claims, and a node that is too old refuses the token. Nothing reaches a log, so the model and the simulator did not change.
Parsing and verifying a token with no scope took 490 to 570 ns, against 500 to 590 ns before, in three alternating runs on a busy machine.
With a scope of two patterns, the whole check took 1.7 to 2.5 µs (`go test ./token -bench .`).

A child keeps all of its parent's caveats and adds its own, and a call must satisfy each. So safety does not rest on deciding whether one pattern lies within another.
That test is only there to refuse a mistake at the spawn.

An authority node of 0.3.0 drops the unknown field over gRPC, and mints a token with no scope. We confirmed that on a running one. The Go client therefore checks
the token that it gets. Over JSON, which the other clients use, such a node refuses the request.

The ledger keeps 256 bytes of an operation, and a tool's name has no `tool:` there. A guard therefore sends the whole call in a field of its own, and only for a token with a scope.
An effect that names no call could be any, so it is refused.

## A job's token

River shows a job's metadata in its UI, and workers log it. The token there could spawn, so whoever read the queue could act under any live root that had a job. We count that as a leak.

| option | against |
|---|---|
| keep only the service's MAC | It is still a credential at that service, and a job could no longer enqueue another |
| a shared secret, as for Temporal | Every program needs a new setting, or else the default still leaks |
| the sink gives a worker the MAC of any carrier | A service's key could then act as any carrier |
| **seal it under its own MAC, and let the sink open it** | One more call for each job, which writes nothing |

The inserter already holds the MAC, and the sink can compute it from the claims. The sink returns a token only if the box authenticates, so it opens only what a holder has sealed.
We first sealed only once the client's map showed version 4. A client with an old map would then have leaked in silence.

## A limited revoker

`revoker:KEY` does not include `revoker`. Each call must accept it by name, so a call that is added later refuses it.
The Authority API checks each epoch's issuer before it sends a command. An issuer never changes, so the shards need no new rule.
Blocks hold for every issuer, and a permit may belong to a carrier that two roots share. Both are left to a full revoker.

# A running proxy's settings, long calls and jobs

Three things kept real APIs from working through the proxy. It cut a model's answer off at 60 s. Allowing one header meant editing
each node's file and restarting it. And an API that answers 202 had no true setting: a revoke waited for a person, or with
`--final-status 202` was certified before the job had run.

The options below were weighed by reading the code. Only the chosen ones were built, and their cost was not measured.

## Where settings live

| option | why not |
|---|---|
| Read `node.json` again | Replicas could still differ, and someone must reach each machine |
| In the cluster map, beside the declarations | It was the first plan. But clients read the map, and the proxy keeps the upstream's host from agents |
| In the control group's state, beside the webhooks | Chosen. The price is that a restore, which keeps only the map, loses them |

Settings lie on top of the nodes' files, so that old clusters need no migration. The price is that `service set` cannot take back a header that a file allows.

A node that cannot use new settings, as with a missing credential file, answers 503. Serving by the old ones would be kinder to a typing
mistake, but one replica would then go on with a credential or an upstream that the owner had withdrawn.

An operator's key can now send the credential to another upstream. Before, that took access to the machines. The audit log has each change.

## When a stream is cut off

A timer that every byte resets is not enough. A subscription never ends, so it would hold a revoke for good, even where reads are declared
to have no effects. Cutting at the fence is wrong too: an answer that was cut proves nothing, so a revoke in the middle of any model's answer
would need a person. So a fence or a hang-up starts a last period, of ten minutes for a write and one for a read.

A stopping node still waits only 65 s. Waiting ten minutes would stall a rolling upgrade behind one stream.

## Who follows a job

| option | why not |
|---|---|
| The request's goroutine polls | It dies with its process, so a second mechanism is needed anyway |
| Keep the agent waiting until the job ends | It changes the API's meaning |
| The permit's external reference has the status's path, and the resolver's loop polls | Chosen. No new entry or record, and any replica can do it |

The sink offered such a permit to resolvers only after 10 s, which is also when it raises an alarm. It now offers a job's after 1 s.
A proxy with neither jobs nor a resolver does not poll.

Only a path is kept, and it is joined to the upstream's base URL at each question. So no answer can lead the credential elsewhere.

Settings that change under an open permit could close it falsely in two ways, so the permit's void scope records what held at its admission:

- Task 5 at a new upstream is another task. A permit is decided only at the upstream to which its request went.
- A resolver that is set later has no record of earlier attempts, and would call them void. It is not asked about them.

Following is not retroactive. That would mean keeping part of every 202 in every permit, in case it is wanted later.

A failed job is not always one that did nothing, so the owner sorts final statuses into `committed`, `refused` and `unknown`.
The manual files Meilisearch's `failed` and `canceled` under `unknown`, which claims the least.

# A part of a stop never passes for the whole

## The problem

A carrier that has been rebound is stopped under each of its roots, and each root's shard acknowledged its own stop. Only `RevokeCarrier` put them together.
A study of the 117 cases that were open at 0.7.0 found 15 that went wrong silently under default settings, and put this cause first, since it is a false acknowledgement.

- [An agent's stop under its birth root was acknowledged](bugs/authority/birth-roots-stop-passes-open-call.md) while its child had a call open under the new root. The call then committed.
- [The same happened](bugs/authority/partial-stop-is-shown-acknowledged.md) while another root could not trace a descendant.

`GetRevocation`, the webhook and `verify` all misled. So could an incident, which lacks a root that an earlier incident has cut, and a root whose shard has not made its stop yet.

A third fault looked the same and had another cause. The console was all green while a grandchild committed under a root that the named carrier never had.
The promise allows that, and the node's report said so. The console did not ask for the report of a stop with no shared carrier, and never showed `partial`.

## The options

| option | verdict |
|---|---|
| Hold a part's releases until the whole has drained | Tried for 0.7.0, and undone. Other roots' revokes wait for those releases |
| Keep each part pending until the carrier's home shard says that all have drained | Not built. It keeps every format, but a silent shard then holds other shards' certificates, seals and archiving. One part's certificate would still be quiescent while another has an unknown outcome |
| Mark each part, and never call it acknowledged. Only `RevokeCarrier` and the incident do | The study's rule. It needs no wait between shards. But the error of a pending stop told callers to follow it with `GetRevocation`, and such a program would now wait for ever |
| Mark each part, and have the API give a drained part the state of the whole | Chosen. The incident needs that look at the other roots anyway, so every call can share it |

A root knows by itself that its stop is a part: it is not the birth root, or it is and the carrier has had another. That list cannot grow after the birth root's stop.
The shard's answer is `drained`, so code that forgets to ask the other roots shows a stop as pending, and never as acknowledged. The SDKs' waits needed no change.

**What it costs.** A read of a drained part asks each root of the carrier, and brings an archived birth root back. Other reads ask nobody. I did not time it.
A silent shard makes such a part `unconfirmed`, since the whole may have been acknowledged before. A child whose stop is answered by an ancestor's part waits for that ancestor's whole stop.

## Certificates

A part is signed before the others end, so its certificate can only say that it is a part. A flag beside the verdict `quiescent` would have misled every program that reads the verdict, so `part` is a verdict of its own.

My first thought was that a whole incident's bundle has all the parts. It does not. The usual reason for a rebind is that the birth root was revoked, in another incident, and that revoke may still be pending.
The index therefore names the carriers whose whole stops were acknowledged. It leaves one out if a cut outside the bundle has an indeterminate carrier, even an unrelated one, so `verify` errs towards exit 3.
The mark and that list are the authority's word. No service signs them, since none knows a carrier's roots.

## The event

Only a replicated entry can queue an event, and no shard sees all the parts. The home shard notes the stop in a table, if a webhook exists. Its leader asks each root in turn, twice a second while one is pending, and then commits `stop.final`.
The event goes by the first part's id. With the birth root's id, a receiver that ignores the type would have read that the root was revoked. The table is not in the archive, so a restore loses an event that is still owed.

## Old stops

An acknowledgement is never withdrawn, and old entries must replay as they did. So only a stop that a shard makes at version 8 is marked. Shards reach that version one by one, and a stop in that moment may have an unmarked part.

## A stop with no part

An attempt to break the rule found a stop with no part at all. The birth root has finished, and another incident's revoke of the new root is pending. The stop's incident then listed only the finished root, which is acknowledged, and its bundle verified as quiescent.
[The case](../test/cases/authority/finished-roots-incident-passes-pending-stop.py) shows it, and the two roots can swap their roles.

The audit log's `late-stop` now names the carrier, if that has had other roots. Whoever lists the incident or a period asks those roots, and adds each cut that is pending, forced or in doubt. It asks nobody if the list has a part of that stop.

| option | verdict |
|---|---|
| Call the finished root drained in the incident | The command and the console read each state again by its id, where the root is rightly acknowledged |
| Read the carrier from the `stop` event before the `late-stop` | It needs no new field, but that event may be in another block. Every late stop would cost a look at its birth root, which may be in the archive |
| Always add the other cuts | Another incident's root would stay in this one for good, also where it shows nothing |
| Name the carrier, and add only the cuts that are not clean | Chosen. The list shrinks once such a cut is acknowledged, and that it was is the authority's word, as for `wholeStops` |

## The checks

The simulator's history requires that no shard calls a stop acknowledged, or its certificate quiescent, if the carrier has had another root. Two mutants remove the mark.
The independent check now ends a carrier's descendants under all its roots at the first word that any part is acknowledged. The drill stops no rebound carrier, so its new rule only shows that a whole stop is never called a part.

A second attempt ran 201 stops of rebound carriers on real processes, each with a descendant's call open, and with each root live, finished or revoked. 36 began before or during a rolling upgrade from 0.7.0, and only `RevokeCarrier` was judged for those.
The other 165 began at version 8, beside nine kills of authority nodes. No state, incident, bundle or event was acknowledged before the call was settled, and all were afterwards.
Nor was any with the store down, in three shapes, or after a restore, in ten. No run met the refusal for a root that a restore has lost.

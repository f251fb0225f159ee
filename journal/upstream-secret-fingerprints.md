# The cluster records a fingerprint of each upstream secret

## The problem

An API may quote a secret long after it was rotated, so a proxy masks its former secrets. It kept them in a note on its disk, and a new node asked its peers.
Nothing recorded which secrets existed, so a proxy could only guess that it knew them all: "some peer has answered".
When every node of a service had lost its disk, each informed the others of nothing, and an agent read the old key. An MCP gateway has no peers, so a new API key or an empty disk was enough.

## Options

| option | result |
|---|---|
| Stricter rules about which peers count | Every disk can be new, so no rule among peers can tell "none" from "lost" |
| Keep the secrets themselves in the control group | They would reach every node's disk and the archive. A gateway would fetch them, so any `service:` key could read them |
| **Keep a fingerprint, and refuse while a text is missing** | Chosen |

## The design

`Sink/NoteSecrets` takes the fingerprints of all that a proxy or gateway knows. It records those in use, and says how many recorded ones the caller lacks.
A keeper asks before an agent's request carries a new secret, and once a second while it is in use. A node answers from its copy of the control state, and writes only for a new secret.

- **The hash is Argon2id** with 19 MiB and two passes, since a secret may be a password. The salt is the service's, so each text is hashed once, and not once for each recorded secret.
- **A caller is told only about its own fingerprints.** A `service:` key therefore gets nothing to guess at offline.
- **A caller that lacks a secret records nothing.** Otherwise one gateway with a wrong file would stop those that were serving.
- **A recorded secret is pinned.** The keeper's own bound of 16 former secrets does not drop it, or the service would stop for a text that everyone had forgotten on purpose.
- **Only agents' requests are refused.** The resolver, jobs and tasks go on, so no revoke waits for a missing secret. For the same reason a gateway starts, and does not exit.
- **Former secrets are recorded too,** so that those in the notes of version 5 are covered. After `service end-secrets` they no longer are, or a gateway that remembered one would bring it back.
- **A gateway now reads its file again, for masks only.** So `secret = TEXT` needs no restart, and a gateway goes on serving while the others restart with a new key in a shared file.

## Wrong guesses

The first version dropped a pinned segment of the present path, as it drops a former one that has come back. That segment then never counted as recorded, and the proxy refused for good.
`TestAFormerKeyOfThePathStaysWithheld` found it.

The first version also left the record out of restore points, though a restore is the plainest way to lose every disk. A restored cluster has a new id, so the record now keeps its own salt.
Whoever reads the archive can guess at the hashes, which is another reason for a slow one. `TestARestoredProxyKnowsThatItLacksASecret` covers it.

## A second reading

Six agents wrote through three proxies, to an API that quoted the secrets that it had been sent. The cluster was upgraded from 0.5.0 one node at a time, with a rotation after each node.
Then came 8 more rotations, a rotation while the authority's nodes were paused for 10 s, a lost note, 30 more rotations and another lost note.
Of about 18,000 requests, none showed a secret, and none was refused for the record. The slowest that was served took 1.6 s, while a proxy restarted without its note.

A control group that is down stops no proxy that would otherwise serve, because a proxy already refuses once its lease on the settings has ended.
A proxy outside the nodes also served before and through an upgrade from 0.5.0.

## What remains

- Gateways that each get a secret of their own, as from a vault, cannot serve one service together unless each one's file lists the others' secrets.
- A gateway learnt of another's new secret only within about two seconds, and could show it meanwhile. [That is closed.](witnesses-of-secrets.md#gateways)
- A cluster of version 5 records nothing, so there a new proxy still serves once a peer has answered. That rule goes with version 5.
- Secrets under 12 bytes, and headers that may not be secret, are not recorded. OAuth access tokens have [a record of their own](witnesses-of-secrets.md#when-two-majorities-do-not-meet), since they expire.
- A secret that was lost before version 6 was never recorded.

**Tests.** `TestProxiesThatHaveAllLostASecretSendNothing`, `TestAGatewayThatLacksASecretServesNoAgent` and `TestTheRecordOfAnUpstreamsSecrets`.

# Most of a service's nodes witness each new secret

## The problem

An API may quote a secret that another proxy has sent it, so a proxy tells the others before its first use. If some did not answer, it waited a second and went on.
[An edge then asked one node](bugs/secrets/stalled-edge-shows-new-secret.md) before it passed an answer on, and a node asked nobody.

A reader saw that this leaves a cut-off node without the secret, and any edge that asks that node. A test on real processes confirmed both: each gave an agent the other node's OAuth token.

## Options

| option | verdict |
|---|---|
| Use no secret until every node has it | One dead node would stop the service when its tokens expire |
| Withhold answers while any peer is silent | One dead node would stop the service at once |
| Withhold them once the lease on the settings has ended | Each new token would wait 10 s for a silent node, and a node can lose its peers and keep its lease |
| Record each token's fingerprint in the control group, like [other secrets](upstream-secret-fingerprints.md) | It has the same wait. Also, a token whose owners are all lost would stop the service until it expired |
| **Write to a majority, and read from a majority** | Chosen. Nodes and edges now follow one rule |

## The rule

A service's *witnesses* are the nodes of its first partition, which are already spread over zones.

- After a proxy has read a text, it masks it only if most witnesses have answered a question that it put in the last second. Otherwise it asks, and after 10 to 15 s it withholds the answer.
  It then refuses requests until it has news again, so that no effect is made whose answer would be lost.
- A secret that every proxy has taken is used at once. Any other is first given to most witnesses, and then waits a little over a second.

Three smaller gaps had to close for that to hold:

| gap | fix |
|---|---|
| A node did not wait for an edge that had never reached it, so "every proxy" could be false | A witness's answer lists who has asked it in the last second. The sender waits if one of them has not answered |
| A witness that served no requests stored nothing, and forgot at its restart | It stores a new secret before it answers |
| A witness with 16 former secrets masked a new one, but did not tell it on | A secret that its sender has in use goes to the front |

## Gateways

An MCP gateway had the same leak with no fault at all: a call was under way while another gateway started with a new key. Gateways have no peers and no OAuth tokens, so their witness is the cluster's record of fingerprints.
A gateway reads its file again, and asks the control group's leader whether it lacks any recorded secret. A node's copy would not do, since it may be 10 s old. If one is lacking, the answer is withheld.
A gateway waits the same second between recording a secret and sending it, unless the node says that the record is older than that.
At first the rule also covered a gateway's handshake with its server, so a gateway that lacked a secret could not start. It now begins with the first agent's request.

## Cost

A proxy asks up to twice a second for each service in use. An edge did so before, and its node now passes each question on to the other witnesses. Their answers leave out the node's status, which grows with its groups.
The first answer after a quiet second waits one more round trip. A service whose first partition has lost its majority now refuses proxied calls for its other partitions too.
A gateway at a server's URL withholds its answers if the control group is down for over 10 s. None of this was timed.

## When two majorities do not meet

A witness can lose its disk, or [be replaced](repair-without-a-person.md). If another had missed a token, those two are a majority that lacks it.
No proxy is idle, since its resolver's loop keeps it going, so a new one asks all its peers at its start, and a sender tries a silent peer every 2 s. That left the moments before those tries, and the case in which no holder of the token can be reached.

| option | verdict |
|---|---|
| An empty witness counts only once it has heard from all the others | Not built. It would close the case of a lost disk. But a service that is added while one node is down could give no answer, and it does nothing for a spare that has run for months and has missed one token |
| The same for each new member | Not built. Proxies with old and new maps could still choose majorities that do not meet, so each witness would have to store which members it has caught up with, and refuse other maps. That is a protocol for changing members |
| **A proxy asks all its peers once, when it first hears from a witness's process** | Chosen. It withholds nothing. After a witness's restart, answers can wait a second if another node is down |

A token then showed only if the proxy reached nobody who had it. A script did that with a fault on each of the three nodes.
Every rule among witnesses had the flaw that [static secrets](upstream-secret-fingerprints.md) had shown: peers cannot tell "none" from "lost". So tokens now have a record too.

| option | verdict |
|---|---|
| Put each token, encrypted, in its partition's log | Not built. It is sound, but the texts would reach the archive |
| Record fingerprints, and ask the control group only when a witness is new | Not built. Two witnesses with an old map can still form a majority that no sender has told, so it needs a lease and a wait on top |
| **Record fingerprints in the control group, and confirm there with each question for news** | Chosen. It is the gateways' rule. The witnesses only supply the texts |

A token is told first and recorded second, so a sender that dies between the two stops nobody. It leaves the record when it expires, by the leader's wall clock, or with `service end-secrets`.
The cost is one entry in the control group for each token, and two reads a second for each busy proxy of a service with OAuth. Such a service withholds answers if the control group is down for over 10 s. Other services pay nothing.
In the script's case the proxy now refuses, and it still serves if the disk is left alone. `TestProxiesThatHaveAllLostATokenSendNothing` replaces the script.

The record at first caused false refusals. It counts a token's life from the entry, so a late entry outlived the token, which the proxies had dropped by then.
With tokens of 8 s and a pause of the control group for 4 s, three nodes refused 95 requests after the pause, and withheld one answer. Proxies now keep a token for a minute past its expiry, and the same run refused none there.
Kills of each control node and each of the service's nodes showed no token and no such refusal, before or after.
A proxy also kept the first expiry of a token that was issued again with a longer life, so a peer could stop masking it while it was in use. It now takes the later one.

A second reading found three more gaps. Each has a test that failed first.

| gap | fix |
|---|---|
| A node that lacked the service's code counted as a witness | It stays silent |
| A witness that already had a token from an answer did not store it when it was told | It stores it before it answers |
| A gateway's handshake counted as news for a second, although nobody had been asked | The first agent's answer always needs news of its own |

We paused each of a service's three nodes in turn, with a call under way at another node or at an edge, and each of six nodes with a call under way at a gateway. The API answered a second into each pause, and all 12 answers passed within 26 ms.
By reading, a withheld answer never frees its key, and its error says that the API got the request.

## What remains

- A leader whose wall clock is far ahead overlooks the recorded tokens, and only the witnesses then protect them.
- If a gateway withholds an answer that announces a task, it keeps no id of that task, so the permit may need a person. This was found by reading.
- A proxy that a program embeds has witnesses only if the program gives it `Peers` and `Witnesses`.

**Tests.** `TestACutOffNodeAndItsEdgeShowNoSecretThatTheyMissed` failed for the node and the edge. `TestAWitnessPassesANewSecretOn` covers the three gaps.
`TestACallUnderWayShowsNoSecretOfAGatewayThatStartedMeanwhile` failed with a shared file and with two.

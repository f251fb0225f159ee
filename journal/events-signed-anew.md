# The cluster keeps an event that it could not check

## The problem

A provider's event spares the roots that a person gets after its first delivery ([the bounds](bugs/providers/signal-retry-takes-later-roots.md)).
A node without the provider's keys, or without a lease, stored that bound under a digest of the exact token. A provider that signs each attempt anew sends another token, so its retry revoked the later roots too.

## Options

| option | why not |
|---|---|
| Store the bound under the token's `jti` | Nobody has checked that. A stranger who guesses an id could have the roots that are created afterwards spared |
| The node checks the token once it has the keys | The retry may reach another node first, and the node may be gone |
| Store the token at every shard | It multiplies what a stranger can make the cluster store |
| **Store the token at the event's keeper, and check it at the retry** | Chosen. The retry asks that shard about the event anyway |

The token travels with the debt for its bound, so it is shared with the other nodes and survives a restart. The retry checks the signature of each stored token, and takes its bound only if it has the same id, events and subjects.
It does not check the times again, since an expired token is the usual reason to sign anew. They were checked when it came.

Anyone can send such tokens while a node cannot check them. So a shard keeps four for an id, and size counts against the node's allowance. Whatever is not kept only revokes more.

A bearer token of Global Token Revocation is not kept. It does not cover its subject, so whoever read it in the archive could revoke anybody's roots.

**Tests.** `TestAnEventThatIsSignedAnewTakesOnlyAGenuineEarlierBound`, `TestAShardKeepsTheFirstFewUncheckedEventsOfAnID` and `TestNoShardIsGivenABearerToken`.

## A first token that was of no use

Three cases were left at first: the token had over 8 KiB, came in a flood, or had a key that was no longer published at the retry.

The limit of size is gone. It protected nothing, since the allowance already counts bytes.

A node that lacks only its lease can still fetch the keys. It now checks the signature at once, and fixes a second bound under what the event says and the URL of the keys. That needs no stored token and no allowance, and outlasts a change of keys.
Its settings may be old, so it revokes nothing. A retry looks under the current URL, and so finds no bound that rests on another.

Two cases have no fix. In both, the keys could not be fetched at the first delivery.

- **The key is withdrawn before it can be fetched.** In a second history, a stranger signed that token with a key of their own, and the provider's first delivery is the retry. No node ever sees either key, so it cannot tell the two apart.
  The second needs every live root revoked.
- **A flood.** Without keys the genuine token looks like every forged one, and a stranger can send more than any store holds. Once it is dropped, the cluster is as it would be had that delivery been lost.

`TestARetryThatIsSignedAnewSparesLaterRootsIfItsFirstTokenCanBeChecked` has all these cases, and three of them failed before.

A second reading tried to break those two arguments, and one attempt succeeded.

| attempt | verdict |
|---|---|
| Some node has the key between the first delivery and the withdrawal | **The argument did not cover this,** though the assumption did. Nodes fetch keys in the background anyway, and often only one node cannot reach the provider. It is fixed as below |
| Check the stored token with a key that was withdrawn before it came | A provider withdraws a stolen key, whose thief could then have roots spared |
| Trust a key or a certificate that the token carries | A stranger's token carries one too |
| Keep only a digest of each token of a flood | The retry has other bytes, so the first token cannot be made again from it. Digests also fill any store |
| Give each sender's address its own allowance | It makes a flood dearer, but behind a balancer all senders have one address |

Every authority node that answers now gets the token, and checks it within a second of having keys. It stores a genuine one again, under what the event says, where the retry finds it without the key.
A node keeps such tokens only in its memory. `TestAKeyThatAnyNodeSeesBeforeItIsWithdrawnSparesLaterRoots` fails without that check.

## An event whose node died has no fix

In one history, a delivery reaches a node that dies before it has told anyone. The person gets a root, and the provider retries.
In another, the first delivery is lost on the way, and all else is the same. The surviving nodes have seen the same bytes in both.
In the second, the retry is the first delivery, and its 202 says that the person has no live root. So the cluster must revoke the root in both.

A second reading tried to break that argument.

| attempt | why it fails |
|---|---|
| Spare the roots that are newer than the event's `iat` or `event_timestamp` | Both histories have the same times. In the second, a disabled person's agent would run on after the 202 |
| Read from the request that it is a retry | Neither push nor poll numbers its attempts, and the second history has a retry too |
| Replicate the delivery before doing anything else | The node can die before its first message leaves |
| Wait for the dead node's disk before acting on an event | One dead node would hold up every provider's revoke |
| Revoke, and undo it when the node returns | A revoke is final, and the issuer can reauthorize anyway |
| Create no root unless every node answers that it knows of no event | It closes the case of a node that is only cut off. But one dead node would stop all new roots, and a majority does not meet a node that told nobody |

The argument stands. The best behaviour is to spare the later roots whenever the shard or the creating node has heard of the delivery, and otherwise to revoke them.
`TestAnotherNodePaysForOneThatIsLostBeforeItMakesARoot` tests the first, and `TestAnEventThatNobodyHeardOfRevokesEveryLiveRoot` the second.

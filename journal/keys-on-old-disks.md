# While the authority may be on old disks, it answers nothing that newer disks could belie

## The problem

After most of a group has restarted together, the group is *suspect* until the archive shows that its disks are current.
[The first design](rollback-without-the-store.md) let operators list, cut and renew meanwhile, so that a revoke would never need the store. Two scripts showed what that costs.

- With every disk put back and the store down, a key that had been revoked cut a root.
- A revoke of a root that was newer than the disks got `NOT_FOUND`, which no client retries. The root acted again once the newest disks were back.

Reading the list of what a suspect shard served showed more of the second kind. A revoke by id takes the newest epoch that the disks have, so it could be *acknowledged* for
epoch 1 while epoch 2 was live. A revoke by label could match nothing, and succeed. A valid key that was newer than the disks got `UNAUTHENTICATED`.

## Options

| option | result |
|---|---|
| Turn `NOT_FOUND` into `UNAVAILABLE` | Mends one script. The wrong epoch and the short selection are successes, so they stay |
| Mark each answer as doubtful | Every caller, in three languages, would have to heed the mark |
| Refuse keys, and let expiry run | Nobody can renew, so healthy roots lapse in an outage of the store |
| Refuse keys, but for renewals | A renewal may shorten the time to live to a millisecond, which is a cut |
| Refuse keys, and stop the clock of a suspect shard | Not enough where only the control group is suspect: see below |
| **Refuse keys. While either group is suspect, stop the shard's clock and renew no view** | Chosen |

A suspect shard now serves only its gauges, the cut of an exact epoch, and a provider's steps. Any final refusal among those becomes the suspicion.

**I first took it that nothing acts while keys are refused.** That is true only if the shards are suspect too. The control group may be on other machines, or an operator may vouch for a shard first.
Roots would then act while no key could revoke them, and would lapse since no key could renew them. To stop only the clock would let an abandoned agent outlive its time to live.
So a shard asks its node whether keys are in doubt, and then renews no view. A node that had lost its lease said no, so that one that was cut off could not hold a shard for good. That [changed once revokes were kept](bugs/archive/kept-revoke-lapses-with-control-group.md).
`status` now names a suspect control group, since the operator must know to vouch for it.

**Providers still cut.** Old disks could bring back a provider that was removed, but it learns nothing, and its cuts go with those disks.
Against that stands an ordinary loss of power: a provider need not repeat a Global Token Revocation after its 503.

**A test hung, and showed a busy loop.** Nodes polled a suspect control group with a wait of 100 ms, which the leader rounds down to a multiple of 250 ms. So most polls came back at once, and were sent again at once.
A node now pauses for 50 ms between them.

## Cost

No key can cut during the wait. [Some revokes are kept](bugs/archive/no-revoke-while-store-is-down.md), and the root of any other can act between the end of the wait and the retry. With a sound store, a call waits up to 2 s for the clearing, and is not refused.

## What no design can mend

The way out of the wait is a vouch, which takes an operator's key. A revoked operator's key that old disks bring back can therefore vouch for them, and can read `status`.
A restart on current disks with a valid key shows the nodes the same bytes.

## A second reading

It asked whether an ordinary fault now stops a cluster that release 0.5.0 kept running. Three shapes ran once each on real processes, with a root whose time to live was 12 s.

| shape | result |
|---|---|
| Every node killed, and restarted without the store for 25 s | The root acted 0.3 s after the store was back, and expired 11.9 s after that |
| Every node killed, and every restore point overwritten | The root acted 0.5 s after the restart, and expired in time |
| Each node killed and restarted in turn, with the store down | Effects went on after each, the root expired, and another's revoke was acknowledged |

One shape does stop more than before, on purpose: most of the control group restarts while the store is down, and the shards are on other nodes. Their roots used to act on.
A point that the store refuses to read counts as such an outage. Nobody can revoke an API key during the wait either.
By the code, and not by a run: if the wait falls in an upgrade, a shard's leader of release 0.5.0 keeps its clock running, while the upgraded nodes refuse renewals. Roots may then expire.

## Tests

`TestASuspectGroupNeitherAcceptsAKeyNorDeniesOne`, `TestASuspectShardGivesNoAnswerThatNewerDisksCouldBelie`, `TestNothingActsOrExpiresWhileNobodyCanRenew`,
and, with real processes, `TestNodesThatWereAllRolledBackRefuseToServe` and `TestNoRootActsWhileOnlyTheControlGroupWaitsForTheArchive`.

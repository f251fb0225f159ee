# Whole bundles

## The problem

The authority signed any list of final epochs under any title. A key with the role auditor bundled two of an incident's three roots. The index took the incident's reason as its title,
and `verify` printed that title and "2 of 2 quiescent", and exited 0. The index protected the bundle after it was made, and nothing protected the auditor from whoever made it.

## The options

| option | result |
|---|---|
| Warn in `bundle` when a list is a part of an incident | The person whom it warns is the one who chose the list |
| A transparency log of cuts | It would also catch a lying authority, but only with outside witnesses. The auditor trusts the authority's key for every certificate already. Not built |
| The authority lists the epochs, and signs how it chose them | Chosen. It costs an effect nothing, since the index of cuts existed for incidents |

A request now has an incident's id or a period. The node reads every shard's cuts, and signs each epoch as certified or as pending, with the number of events that each log had.
A caller's own list is signed as `chosen`, and `verify` exits 3 for it.

## What would have made "whole" a lie

| trap | answer |
|---|---|
| A shard is silent | No index |
| A shard may be on old disks. It still served lists of cuts, because an operator needs them to revoke | The request has `exact`, which such a shard refuses |
| `GetIncident` stops at 50,000 epochs | The index is refused above that |
| A block of the audit log is lost | Reading a cut from it fails, so no index |
| The incident grows between finding it and listing it | The second read reaches two pauses further, and joins the runs again |
| The index of cuts selects whole runs, so a period got cuts from before its start | `exact` filters each cut |
| A restore lacks the last revokes of the lost cluster | The index has `gaps`, and `verify` exits 3 |

The first design missed the last two. Refusing after a restore was the simpler answer, but the days around a lost cluster are those that an auditor most wants, and a signed gap says more than an error.
The restore's audit event has the start of the gap only in its text, and stored events cannot change, so `audit.KnownUntilMs` reads that text. An event that it cannot read gives a gap from 1970.

## Lists that are an incident

With only the rule above, `revoke --out DIR`, `bundle --from DIR` and `verify` would have begun to exit 3, and so would every bundle from the console and the SDKs. So the node looks up the incident of
a list's first epoch, and signs the list as that incident if the two sets are equal. If that fails or takes over five seconds, the list is `chosen`, which is always true.
A limited revoker gets this only for its own incidents, since the answer tells whether an incident has other roots. The lookup runs while the command fetches the evidence. Its cost for a large bundle was not measured.

`bundle` itself still exits 0 for a chosen list, since its caller knows that. An index of the first version keeps its status too, and `verify` says that it does not state completeness.

## A wrong guess

The client allows 20 ms for each epoch of an index. A period's size is not known beforehand, so it got the time for 50,000, and the client's retries used all 1,000 s on a shard that was down.
The test of a silent shard hung on it. One attempt may now take that long, and none begins after ten seconds.

## Tests

`TestABundleSaysWhetherItIsWhole`, `TestABundleNamesWhatARestoreMayHaveLost` and `TestAShardThatIsDownHoldsUpNoOther` run real clusters. `TestWhatAnIndexSaysOfItsCompleteness` has the format's rules.
`TestTheAuditLogGoesOnAfterALossThatWasAccepted` has a lost block. No test asks for a bundle of over 50,000 epochs.

## A second reading

None of these attempts, all on real processes, gave a false "whole":

| attempt | result |
|---|---|
| Every node restarts without its archive, and so may be on old disks | Refused. Such a shard now serves no list of cuts at all |
| A block of the audit log is lost, before and after a restore | Refused for a period that needs the block. A later period is whole |
| The archives of 0.3.0 and 0.4.0, each restored twice | `gaps`, with one gap for each restore |
| An incident of 50,000 epochs, and then of 50,001 | Whole in 15 s, and then refused. A list of 50,000 of the 50,001 is `chosen` |
| A list that is an incident of 20,000, and one that lacks one root | Whole in 9.0 s, and `chosen` in 8.7 s. By the incident's id it took 10.2 s, on a crowded machine |

One attempt did mislead. A short period can hold a part of an incident, and its maker could give it that incident's name as the title. `verify` printed the title as `incident`, and exited 0.
A whole bundle's title is now shown as `title`, in its maker's words, unless it is the signed reason. The line `covers` also said "every epoch that was revoked", although a period leaves out those that expired.

## Certificates that overlap

A summary added up its certificates' counts, so a bundle with a carrier's stop and its root's revoke counted one payment twice. Seals already had a special case for that.
Leaving out every stop whose root is present would not do, since two stops can overlap too. `certificate.Total` therefore counts each carrier once under each epoch, as its last cut has placed it.
A declaration's outcomes name no carrier, so that line of the summary now counts certificates.

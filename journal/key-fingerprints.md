# The cluster keeps each key's fingerprint

## The problem

Four scripts gave nodes the wrong keys, or verifiers a leaked one, while `status` stayed healthy.

- An old copy of the operator's directory ran [`set-address --offline`](bugs/operating/old-directory-offline-address.md), or [`archive set` while the cluster was down](bugs/operating/old-directory-while-down.md). Live tokens then got `UNAUTHENTICATED`.
- [Two copies each began a rotation](bugs/operating/two-copies-same-revision.md), and made different keys under one id and one revision.
- A `trust.json` with a stray comma [was written anew](bugs/operating/distrusted-key-returns-to-trust-file.md), with the leaked key that had been removed.

Each earlier fix had added one more question to the running nodes. Nothing recorded which keys were the cluster's, so every case in which no node ran with them got through.

## Options

| option | verdict |
|---|---|
| Keep the secrets in the control group | It helps no command while the cluster is down, and puts every key on more disks |
| Keep only the revision there | Two copies count to the same number |
| **Keep the revision and the fingerprints, by compare-and-set; each node notes those that it has run with** | Chosen |

A list of keys has a fingerprint for each id, and one for the whole with its active id. Two sets disagree if one id has two keys, or one revision has two lists. Neither being behind nor lacking a list is a disagreement,
since a node is one step behind in every rotation, and has only its own services' keys.

## The order of the steps

| order | what goes wrong |
|---|---|
| Register, then save | An interrupted command leaves the cluster with the fingerprint of a key that nobody has |
| Save, then register | The copy that loses the race has already changed |
| **Stage, register, save** | The next command finds the staged file whose keys are the registered ones, and completes the step |

The staged file is named after its fingerprints. With one name, a second command could overwrite keys whose registration was still on its way.
`retire` registers after the cluster has retired the keys, since a saved plan no longer knows the CAs that it dropped. A `service add` that the cluster refuses takes its registration back.

## What the design made worse, and the remedies

- A copy that registers keys and is then lost would block every other copy for good, even though no node has those keys. `rotate reclaim` registers an older copy's keys under a new revision, once every node has said that it runs with none but those.
- A node that has once started with wrong keys, on an empty disk, would refuse the right ones. So its note counts for nothing if it disagrees with the registered keys, and `status` names such a node.
- Refusing a broken `trust.json` leaves no way on for an operator who has no copy. `rotate rewrite-trust` writes it anew, and lists the former keys.

## Wrong guess

The questions to the running nodes were to be deleted. They stay, because nothing is registered until the first change at version 6, and a rotation must still work while a node of the release before runs.
To register at `init` would not help an upgraded cluster either.

## A second reading

A cluster of 0.5.0 began all three rotations, and was upgraded one node at a time. `rotate token use`, `rotate token retire` and `service add` were then each killed at a rename or an unlink, later each time, until they got through. That took 12 to 20 kills a command.
No healthy node was refused its start, and a token from before still worked after `use`. The kills found two faults, and a third was known.

- A repeated `service add` succeeded, and left each new node with only its `keys.json`. Completing the staged keys had written that file, which was taken as the sign of a whole directory. All three files are now looked for.
- The temporary files of interrupted writes kept private keys past a `retire`. They are now deleted with the staged files.
- `node remove` and `node replace` changed the cluster before they read `trust.json`. They now check the directory first.

`rotate reclaim` is refused for good if the lost copy added a service whose nodes never started. They cannot be told from stopped nodes that have signed with the lost key, so that stays.

## Limits

A node with an empty disk has no note. If every node is given old keys and an empty disk at once, nothing is left to run anyway. If the note cannot be written, the node starts and warns, since it must start on a full disk.

## Tests

`TestNodesRefuseKeysThatAnOldCopyWroteWhileTheyWereDown`, `TestOfTwoCopiesThatBeginARotationTheSecondIsRefused`, `TestAServiceThatDoesNotRunGetsNoSecondKey`, `TestAnUnusableTrustFileStopsEveryChange` and the rest of their file.
`TestRotatingTheCA` starts a node with a retired certificate, to see its peers refuse it. The node now refuses first, so the test deletes its note.

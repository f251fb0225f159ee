# A finished run that had left was missing from its incident

Status: fixed.

A tester of the archive found it. A revoke named a run that had finished and left the nodes. The incident's bundle and export lacked it, and exited 0.

## Cause

A tombstone did not say that no key had revoked the epoch, so a late revoke wrote no event.

## Fix

From version 5 a tombstone keeps that, and its creator. [The pass over old roots](../archive/old-roots-by-exact-case.md) adds both to older tombstones, which lack them until it has reached them.
The command sends every root whose state is brief, and the shard decides.

## Tests

`TestARevokeOfAFinishedRunThatHasLeftIsInItsIncident`.

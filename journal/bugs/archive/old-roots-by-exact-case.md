# An old root was found only by the exact case of an address

Status: fixed.

This was a known limit. A root that ended before version 4 was missing from a list by `user=ada@example.com` if its label had a capital. Reading the code showed the same for every root that a restore had ended.

## Cause

Version 3 filed labels as they were spelled, and a restore filed by that version's rules.

## Fix

At version 5 a shard's leader goes through its roots once, reads those that are in the archive, and files what is missing. Until it is done, a list by an address does not use the index.
The progress is among the index's terms, so a restore goes on from there. A restore files by the new cluster's version.

## Cost

One read of the store for each archived root, 16 at a time. Lists by an address are slow meanwhile. The pass waits at an epoch that the store has lost, until that is put back.

## Tests

`TestAnAddressFindsOldRootsInAnyCase` and `TestAnArchiveOfTheLastReleaseRestores`.

## What stays

Five fields of a row from version 1 can be edited without `verify` noticing, and it says so. No fix can exist: those leaves never signed the fields, and a signature made now would only vouch for what the disk has now.

# A hundred amendments made a certificate unobtainable

Status: fixed.

A tester of load found it. A root had 5,000 unknown outcomes. After 101 amendments, made one at a time, two of three nodes could never give its certificate.

## Cause

Every revision kept the list of the carriers that were still unknown, and all revisions travel in one reply.

## Fix

Only a partition's last revision keeps the list. Replies leave the others out at every version, and from version 5 they are not stored. No certificate's bytes depend on them.

## What stays

The revisions still grow with the amendments, by some hundreds of bytes each. By calculation, about 100,000 revisions of one root would fill a reply.

## Tests

`TestOnlyTheLastRevisionListsWhatIsStillUnknown`.

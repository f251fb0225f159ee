# An authority that was low on disk refused every stop

Status: fixed.

**Found by** a reading of the manual. The operator's only choice was then to revoke the whole root.

**Cause.** The reserve covers each root's revoke, but a root can have any number of stops.

**Fix.** While a member is low on room, a shard's leader makes stops that weigh up to 8 MiB in all, from the reserve's fixed 512 MiB. A new leader begins that count again.

Nested stops were refused too, since the root's record listed a carrier again for each stopped ancestor, up to 2 MB. From version 7, a stop that is final and cannot be amended keeps only the carriers that no earlier stop has.
The manual's limit of 2 MB stays for what is left.

**Tests.** `TestStopsUseABoundedPartOfTheReserve` and [a case](../../../test/cases/authority/nested-stops-fill-their-root.py).

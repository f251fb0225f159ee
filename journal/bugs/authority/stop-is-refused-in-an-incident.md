# An authority that was low on disk refused every stop

Status: fixed in part.

**Found by** a reading of the manual. The operator's only choice was then to revoke the whole root.

**Cause.** The reserve covers each root's revoke, but a root can have any number of stops.

**Fix.** While a member is low on room, a shard's leader makes stops that weigh up to 8 MiB in all, from the reserve's fixed 512 MiB. A new leader begins that count again.

**Open.** A root whose stops list 2 MB of carriers still refuses more. Those lists are in its record, and would have to move to a table of their own.

**Tests.** `TestStopsUseABoundedPartOfTheReserve`. [A case](../../../test/cases/authority/nested-stops-fill-their-root.py) shows what is open.

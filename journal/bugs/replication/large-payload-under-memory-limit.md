# A small memory limit left no room for one large request

Status: fixed.

Found by a tester of disks and memory. With `GOMEMLIMIT=128MiB`, an idle node closed the connection of every JSON commit of 1 MiB, with no reason.

**Cause.** Callers that have shown no token got a 64th of the limit, and a commit's token is in its body.

**Fix.** Each share that follows from the limit has room for one largest request, 17 MiB. A `clientMemoryMiB` that is set is taken as it is.

**Cost.** Under a limit of about 1 GiB or less, callers can hold more of it than before: at 128 MiB, 34 MiB in place of 10.
**Test.** `TestASmallMemoryLimitLeavesRoomForTheLargestRequest`.

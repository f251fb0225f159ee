# The note of an archive's move refused good restores

Status: fixed.

**Found by** a tester of the core, who read [the first fix](restore-from-former-place.md). It was never released.

- A cluster was lost just after `archive set`. The place with all history refused, and named the stale copy.
- A store got a new address. The note landed in the live archive, and every backup of it was refused.
- A node wrote its note late, after a move back. The live archive refused for good.
- A second move, to an empty place, was never noted.

**Cause.** The note recorded an intention: `archive set` wrote it before any node had moved. Whether it still held was guessed from the numbers of moves, which two places count apart.

**Fix.** The note records what a node has seen: the move is finished, and the new place has history from after this restore point. It counts only while that point is its place's last, so any use of the place ends it.
`archive set` neither writes nor cancels one. The new place is read first, so one store under two names is never behind itself.

**Cost.** The old place refuses only once the move is finished.

**Tests.** `TestOnlyAFinishedMoveWithLaterHistoryIsNoted`, `TestANodeNotesAMoveAtTheOldPlaceOnceItCan` and `TestARestoreRefusesThePlaceThatTheArchiveHasLeft`.

# An `Unblock` got `NOT_FOUND`, and lifted a new block at one shard

Status: fixed.

**Found by** reading the code, after [the same race in a revoke](key-reused-leaves-block.md). Four copies of one `Unblock` were then raced against a new block of their labels.
In 208 of 608 rounds every copy got `NOT_FOUND`. In 135 of those a root with the labels could be created, though the block had been confirmed and was listed.

**Cause.** An `Unblock` that saw no block asked the labels' owner whether there had ever been one, and asked by lifting it. Only then did it pin its answer to the request id.
If another copy had pinned "none" meanwhile, the call was refused, and the owner's shard stayed without the block.

**Fix.** It asks with a copy of revision 0, which changes nothing in any release, and lifts only after the pin. In 638 more rounds no root was created.

A neighbour needed no race. With the id of a block's own revoke, `Unblock` lifted the labels' other spellings before it got `KEY_REUSED`. The spelling that can be refused now goes first.

**Cost.** None.

**Tests.** `TestAnUnblockThatFindsNothingLiftsNoNewBlock` and `TestAnAnswerIsTrueOfWhatHappened/anUnblockWithTheIDOfABlock`.

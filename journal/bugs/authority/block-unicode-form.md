# A label in the other Unicode form matched nothing

Status: fixed.

**Found by** a tester who used the product as its manual says. `revoke --block` with a combining accent exited 0, and the root with the composed one went on.

**Cause.** Labels were compared without normalization.

**Fix.** `selector.Canonical` composes accents, so revokes, suspensions, lists and providers' events match both forms. Blocks and the index of final roots do so from cluster version 5. `Unblock` lifts each block with the same labels in any spelling, where it had needed even an address's exact case.

**Cost.** Until version 5, a block refuses only new roots of its own form. `Unblock` first reads every shard's blocks.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/anAccentInTheOtherForm`, and `TestABlockTakesBothFormsOfAnAccentSinceVersion5` for the replay.

Its tester found two gaps. An address with "İ" still differed from its other form, since the two have different small letters (`anAddressWithADottedCapital`).
And an `Unblock` with nothing to lift pinned no spelling, so its retry lifted a later block in another (`anUnblockRepeatedAfterAnotherSpelling`).

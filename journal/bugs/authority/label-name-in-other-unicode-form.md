# A label's name in the other Unicode form was missed by a revoke and its block

Status: fixed.

**Found by** a tester of the operator's tools. Two roots had `équipe=a`, one with a combining accent. `revoke --label --block` exited 0, the second root committed afterwards, and a new root with its spelling passed the block.

**Cause.** The fix for the two forms normalized only values. Names were looked up by their bytes, in selectors, blocks, providers' signals and the index of final roots.

**Fix.** `selector.CanonicalNameAt` composes a name's accents. A root may have both spellings with different values, and each counts. Blocks and the index follow from cluster version 5, so older entries replay as they applied.
`Unblock` had compared the numbers of labels, and would now have lifted a block with two spellings of one name for another with two names. It matches both ways instead.

Refusing names that are not composed would have left the roots that have them.

**Cost.** Until version 5, a block refuses only new roots of its own form. Until a shard has filed its roots anew at that version, a list by a name that is not ASCII reads all its roots.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/aNameInTheOtherForm` and `anUnblockBesideABlockOfBothForms`, `TestABlockTakesBothFormsOfANameSinceVersion5`, and `TestASubjectsLabelHasItsNameInEitherForm`.

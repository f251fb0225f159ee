# During an upgrade, a list by a label with K missed a root that had the Kelvin sign

Status: fixed.

**Found by** a tester of the fix for [the two forms of a name](label-name-in-other-unicode-form.md), by reading. It was not shown on a cluster.

**Cause.** Until a shard has filed its final roots anew, a list reads all of them if its labels may have another spelling. That test took every ASCII text for safe. But `K`, `;` and the backtick are the canonical forms of U+212A, U+037E and U+1FEF.

**Fix.** Those three count too.

**Cost.** Until the shard is done, a list by a label with one of them reads all its roots.

**Test.** `TestEveryLetterThatHasAnotherSpellingIsKnown` goes through all of Unicode.

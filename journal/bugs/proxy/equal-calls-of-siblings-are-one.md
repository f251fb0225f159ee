# Two siblings that mean two equal effects get one

Status: open. [A later entry](siblings-share-one-payment.md) has its case.

**Found by** reading the code. Siblings that send the same key and request share an upstream key, so an API that deduplicates does the work once.

**Why no fix can exist.** Take two runs. In one, a worker dies and its replacement, a new carrier, repeats its payment. In the other, two carriers each mean to pay.
The proxy gets the same tokens, keys and bytes in both, in the same order. The first must be one effect and the second two, so any rule is wrong in one of them.
The rule that stays is the one whose mistake pays too little, and which an agent can avoid: another key, or none, is another effect. A guard has `Distinct` for that.

A root id from before cluster version 3 also shares its keys between services. The API remembers the keys that such an id has sent, and the cluster does not know
which those are, so any change would let a repeat act twice. [The account of that choice](../../caveats.md) lists what was considered. A new id does not have it.

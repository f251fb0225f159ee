# A root's id was read as a token

Status: fixed.

**Found by** a tester of the authority. A thief named a root after another root's token, and `revoke --from` cut that other root. An id with `rfk_` in it could not be named at all.

**Cause.** Anything that looked like a secret replaced every other reading, also in sets that the cluster had given.

**Fix.** Such text is also looked up as an id. If both readings name a root, the line is refused, unless it has an epoch beside it, which no token needs. Saved sets and incidents hold only ids.

**Cost.** Text that looks like a secret, and fits in an id, is sent to the cluster in a lookup.

**Test.** `TestLeakedTokens/idsThatLookLikeSecrets`.

Refusing such ids in `CreateRoot` would not have helped the roots that exist.

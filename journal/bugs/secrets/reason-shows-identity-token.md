# An identity's token in a reason was stored whole

Status: fixed.

**Found by** a tester of keys and identities. A pasted ServiceAccount token could be read from the audit log, and still created roots.

**Cause.** The mask knew only the prefixes of this product's own secrets.

**Fix.** It also finds a JSON Web Token, by claims that decode to an object between two dots. The header is no guide, since letters may stand straight before it.

**What did not work.** The first version took a token's header for its claims when a dot came before the token, and so cut the word in front.

**Cost.** None.

**Test.** `TestOnlyAWebTokensPrefixIsStored` and `test/cases/access/reason-shows-identity-token.py`.

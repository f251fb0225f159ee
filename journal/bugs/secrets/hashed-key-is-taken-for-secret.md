# A key that is a plain digest is refused as a secret, for good

Status: fixed.

**Found by** a tester of the core. The SHA-256 of `order-3804500` in base64url is `TKuqxrfk_h2C5-Tph1bjZpcP7c2__AEg7xwMAMMXebA`. A live carrier's effect with that key gets `INVALID`, which says that the key holds a token or an API key. So does a spawn with that name. About one such digest or random id in two million is refused, which is one in 14 s at 150,000 effects a second, and every retry has the same key. It breaks the promise that a call within the limits works. The changelog refuses only a real token or key.

**Cause.** `sink.KeyHoldsSecret` and the check of names use the pattern that masks reasons: `rfk_` anywhere in the text, and 32 more characters. They check neither the form nor the checksum of the supposed secret. A false match only shortens a reason, but here it refuses the work.

0.6.0 accepts both calls.

**Fix.** An id is refused or altered only if it has a whole API key, or a token's claims, an audience and a whole MAC. The checksum is not asked for, since anyone can add it. A JSON Web Token in a name must have its header. This holds for keys, names, labels, roots' ids and permits' texts. Reasons and notes keep the wider mask, which also hides a mistyped secret. The proxy's check of headers and the gateway's of `_meta` went by a token's prefix alone, and now want its claims too, as the check of URLs does.

**Test.** [The case](../../../test/cases/record/hashed-key-is-taken-for-secret.py).

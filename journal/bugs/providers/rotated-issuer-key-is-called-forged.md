# A genuine token by an issuer's new key was called forged

Status: fixed.

**Found by** a tester of keys and identities. The issuer's clock was 20 s behind, or the token had no `iat`.

**Cause.** The time of the node's last fetch was compared with the issuer's `iat`.

**Fix.** The node notes when it first saw the token, and calls it forged only after a fetch that began later. It remembers up to 8,192 tokens.

**Cost.** Every token with an unknown signature gets `UNAVAILABLE` for some seconds before `UNAUTHENTICATED`.

**Test.** `TestANewKeyIsFoundWhateverTheIssuersClockSays` and `test/cases/access/rotated-issuer-key-is-called-forged.py`.

# Through an edge, a token that was too large was called an unknown API key

Status: fixed.

**Found by** a tester of error messages, with a person in 400 groups.

**Cause.** A frame's credential is cut at 16 KiB. That dropped the token's second dot, so it passed for a key.

**Fix.** A credential that begins as a token does, and is over the limit for tokens, is taken for a token and refused for its length.

**Cost.** None.

**Test.** test/cases/reports/edge-calls-large-token-unknown-key.py.

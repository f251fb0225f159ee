# A 307's location was written to the archive

Status: fixed.

**Found by** a tester of the proxy. The signature in a redirect's query stood in the archive in plain text. No release had this bug.

**Cause.** [The note of a redirect](../proxy/retry-after-307-gets-422.md) had the location in a row's operation, which is archived.

**Fix.** The location is kept as the result of the redirected attempt, and no attempt's result is archived. The note has only that attempt's number and permit.
A retry reads the row by repeating its settlement, which changes nothing.

A digest alone could not lead a retry to the location. Encrypting it under the token would have let whoever has the token keys read it.

**Cost.** A repeated redirect takes one more call to the sink. A redirect whose settlement the sink has not confirmed gets no note.

**Test.** `TestANoteHasNothingOfALocation` in guard/httpguard.

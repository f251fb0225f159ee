# A secret in XML's wrapped base64 leaked if the answer was split there

Status: fixed.

Found by a tester of the proxy. It split answers at every byte, and only `&#13;` before a line feed leaked.

**Cause.** The search knew more line breaks than the rule for what a stream must hold back. **Fix.** Both use one list. **Cost.** None.

**Test.** `TestASecretInLinesOfBase64IsMasked`.

# A name such as `db1.e30.example.com` was taken for a token

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. It was refused as a label, and cut out of a signed reason.

**Cause.** The mask for JSON Web Tokens looked for a dotted part that encodes a JSON object, and `e30` encodes `{}`.

**Fix.** The object must have a field. A token with no claims gives no access.

**Test.** test/cases/access/plain-name-is-taken-for-token.py.

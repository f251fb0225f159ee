# Scopes saw another path than the API did

Status: fixed.

Found by a tester of the proxy. `PUT /files/a%2Fcomments%2F|` matched `PUT /files/*/comments/*`, and Express ran `PUT /files/:name`.

**Cause.** Go encodes a path with a character such as `|` anew from its decoded form. Scopes and digests used that, and the API got the agent's spelling.

**Fix.** Scopes go by the agent's spelling, and a `Location` keeps its `%2F`. Digests are stored and cannot change, so a request with a key is refused if its two spellings differ in `/` or `;`.

**Failed attempts.** Refusing every such path broke the test that a path arrives as it was written. Mending a `Location` after it was resolved did nothing, since resolving had already lost the `%2F`.

**Cost.** A client that sends a key must percent-encode the `|`. **Test.** `TestARequestWithTwoReadingsIsCheckedByBoth`.

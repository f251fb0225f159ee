# Scopes saw another path than the API did

Found by a tester of the proxy. `PUT /files/a%2Fcomments%2F|` matched `PUT /files/*/comments/*`, and Express ran `PUT /files/:name`.

**Cause.** Go encodes a path with a character such as `|` anew from its decoded form. Scopes and digests used that, and the API got the agent's spelling.

**Fix.** A path whose two spellings differ in `/` or `;` is refused. Using the agent's spelling everywhere would have changed stored digests and upstream keys. A `Location` keeps its `%2F`.

**Cost.** Such a client must percent-encode the `|`. **Test.** `TestARequestWithTwoReadingsIsCheckedByBoth`.

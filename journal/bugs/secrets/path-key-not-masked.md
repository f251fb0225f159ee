# A key in the upstream's path was shown to agents

Status: fixed.

Found by a tester of the proxy. With a base URL such as `/botKEY`, a 404 that quotes the request gave the key away.

**Cause.** The path was left out of the mask on purpose, since a base often has an account's id, which answers need. Nothing in a segment's looks tells the two apart.

**Fix.** A long segment with digits, or a random one, is in doubt, as an unmarked header is: an answer that quotes it is withheld, and the error says what to do.
The owner decides with `secret = TEXT` or `public = TEXT` in the credential file. A segment after a word such as `accounts`, a date, and a bucket are taken for public.
Links are now rewritten before they are masked, so a `Location` under the base still works.

Masking every such segment would have overwritten ids in silence. A key of plain words still needs its `secret` line.

**The same mistake elsewhere.** In observe mode, a request without a token was sent to that path, and so used the key. It is now refused.

**Cost.** A service whose base has an id after an unusual word has answers withheld until its owner adds a line. Release 0.4.0 cannot read that line.

**Tests.** `TestAKeyInABasesPath` and `TestAKeyInTheUpstreamsPathIsNeitherShownNorLent`.

# A key in the upstream's path was shown once it had been rotated

Status: fixed.

Found by a tester of the proxy. After `service set --upstream` had replaced a key in the path, an answer that quoted an earlier request showed the old key.

**Cause.** Only the credential file's values became former secrets. Those of the URL lived as long as the URL did.

**Fix.** The keeper follows the URL too. Its keys and its password are stored before their first use, told to the other proxies, and count among the 16 former secrets.
A slow answer from the old URL is also searched for the new key. A proxy with no credential file now stores and asks as well, if it knows of any secret.

A segment that is still in the path is judged only by the present file. Otherwise a bucket's name would stay in doubt, if the node starts without the AWS file that its settings name.

**Limits.** Those of former-secret-after-restart.md.

**Cost.** An answer that quotes a long id of a former path is withheld, until a `public =` line names it. With a key in the URL, the first request after a start waits for the peers, as with a file.

**Tests.** `TestAFormerKeyOfThePathStaysWithheld`, `TestRotatingAKeyOfThePathUnderLoad` and `TestTheSecretsOfAnotherURLAreHidden`.

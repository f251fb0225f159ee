# A key that was rotated under an earlier release is not masked after the upgrade

Status: assumed. `rootfence adopt` [asks for such keys](../../adopt-older-data.md).

**Found** as a limit of [keeping former secrets over a restart](former-secret-after-restart.md). Releases 0.3.0 and 0.4.0 mask a former key in an answer that quotes it. After a rolling upgrade, the agent gets it in plain text.

**Cause.** Releases up to 0.4.0 keep former secrets only in memory. Any restart of theirs forgets them, and an upgrade is one.

**No fix is possible,** since the new program has nowhere to learn the key.

| source | why not |
|---|---|
| The credential file | The rotation has overwritten it |
| The data directory, the log and the archive | Those releases write no secret there, and kept answers are already masked |
| A node that is not upgraded yet | Its notes have only OAuth tokens, and 0.3.0 has none. No call makes it tell a former key or mask a given text |
| The answer's form | A bare key looks like any id |

Nor can the new program refuse, since nothing shows that there was a rotation. A key that is in the file when an upgraded node starts is [stored](former-secret-after-restart.md).

**What to do.** End the old key at the API, or add `secret = KEY` to the credential file. The changelog has this step.

**Test.** test/cases/proxy/upgrade-forgets-former-secret.py.

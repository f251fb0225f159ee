# A root belongs to its issuer

**Problem.** Any issuer could repeat `CreateRoot` for another's id and get its token, or reauthorize it, or rebind to and from it. No event
recorded the first, and `revoke --issuer` of the intruder missed the root.

Checking the key's name is easy. The hard part is that names are never reused, so replacing a key would orphan its roots.

| option | why not |
|---|---|
| Only an operator may use an old key's roots | A launcher would need an operator's key after each rotation |
| A new secret under the same name | The audit log could no longer tell the leaked secret from its successor, and `revoke --issuer` would hit the roots of both |
| Move the roots to the new key | One write for each root, in every shard, and certificates would name a key that did not create the epoch |
| **The role `issuer:KEY`** | chosen. It needs no new call or record, and `key list` shows who can use what |

These were weighed, not built. The role is not transitive: a third key names both earlier ones. That keeps a key's reach readable from its own line.

An epoch's `issuer` stays the key that created it. Other keys that get its token, or rebind a carrier to it, are added to its record once, with a
`use-root` event, and a selector matches them too. Otherwise a leaked successor or operator key would leave roots that `revoke --issuer` misses.
The creator of epoch 1 may use every later epoch, or an operator who reauthorized a root after an incident would take it away from its launcher.

The check is in `Apply` as well as in the leader, since two issuers can race for one id. Entries of version 1 skip it.

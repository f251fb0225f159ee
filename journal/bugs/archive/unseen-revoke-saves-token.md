# A revoke during a wait for the archive saved a pasted token

Status: fixed.

**Found by** a second reader of the command's changes. With no preview to refuse it, `rootfence revoke` took a token that was given in place of a root's id, and saved it in the incident's folder. Release 0.6.0 sends nothing during that wait.

**Fix.** The command refuses an argument with a token or a key before it saves or sends anything.

**Test.** [The case](../../../test/cases/disks/unseen-revoke-saves-token.py).

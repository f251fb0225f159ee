# Commands with a copy's cluster file acted on the original

Status: fixed.

**Found by** a tester of disks and backups. A drill's revoke, with a file that named only the copy's ports, revoked the real root.

**Cause.** The copy's nodes handed out the original's URLs, and the client followed them.

**Fix.** Nodes hand out the moved URLs, and the client calls only nodes with its own `moveId`. See [the account of the false acknowledgement](copy-acknowledges-originals-revoke.md).

**Test.** test/cases/disks/copys-commands-act-on-original.py.

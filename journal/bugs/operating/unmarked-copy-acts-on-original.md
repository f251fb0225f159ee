# A copy that no offline move has marked still passes for the original

Status: open.

**Found by** reading, while the other bugs of copies were fixed. See [the account of the false acknowledgement](copy-acknowledges-originals-revoke.md).

**Cause.** Only `node set-address --offline` of 0.7.0 or later gives a copy an id of its own. A copy that was moved by hand or by 0.6.0, or that runs unchanged on other machines, has exactly the original's identity.
Likewise, an SDK that is given nodes' URLs has no id. If only some of a copy's nodes were moved, it follows the map to the original's others.

**Why it stays.** Such a copy has the same files as a real cluster that was moved in that way, which must go on working. Refusing `movedPeers` without an id would stop every cluster that 0.6.0 has moved.

**Test.** test/cases/disks/unmarked-copy-acts-on-original.py shows it.

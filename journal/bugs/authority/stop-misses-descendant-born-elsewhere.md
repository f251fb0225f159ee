# A stop neither fenced nor named a descendant that was born under another root

Status: fixed.

**Found by** a tester of the authority. A sub-agent spawned under a second root, and those carriers were moved on, two of them to the first root. All three acted after the stop of the sub-agent's parent, and nothing named them.

**Cause.** [A stop followed only births under its own root](stop-spares-moved-child.md), and the report looked only at the stop's manifest.

**Fix.** The stop takes those that are under its root. For the rest, a carrier's home records the other roots under which it has had children. If one of those has no stop of the named carrier, the report is partial and says so.

**Cost.** The report does not name those children. It is also partial once a shared member's birth root is archived, and for a member of an epoch from before version 7 that had any such root.

**Tests.** [The case](../../../test/cases/authority/stop-misses-descendant-born-elsewhere.py), and the simulator's `descendantComesBack`.

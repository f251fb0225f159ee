# An empty disk made the other members wait for a replaced node

Status: fixed.

**Found by** a tester of the replicas. After a repair, every node lost power, and one came back empty before the authority did. The group stayed down, waiting for the node that repair had replaced.

**Cause.** The empty node answered polls from its first map, which named the lost node. A round never polled a member twice, so that answer outlived the map.

**Fix.** An open round polls the members that have answered once a second, and goes by their newest answers. The names that came from an earlier run with a log are kept for the round, since a restart may have forgotten one.

**Cost.** One poll a second to each member, while a round is held up.

**Tests.** `TestAnAnswerFromAnOldMapHoldsNobodyUpOnceItsSenderHasTheNewOne`, and test/cases/replicas/first-map-names-lost-node.py.

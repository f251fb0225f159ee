# Failed reads use up a long-lived root's permits

Status: fixed.

**Found by** a tester of the MCP gateway. Under `--reads-have-no-effects`, each of 8,800 carriers of one root made a read that a stdio server answered with -32603. The service had one partition, and the carriers did not finish. From about the 8,190th, the root's requests were refused, and its tool calls still were after 15 quiet seconds. The refusal says to slow down and try again, which does not help. Another root was still served.

**Cause.** `outlastRead` keeps one spare open for each such carrier until its next fence, with no bound. The spares count against the sink's limit on a root's open permits.

Release 0.6.0 does not have it, since a spare ended with its read.

**Failed attempt.** A root's own process with over 4,096 such spares was ended at its first quiet moment. That cost the root's live carriers their state, and did nothing for a shared process or a busy one. To end the oldest spare instead would let its read's helper act after an acknowledgement.

**Fix.** The gateway counts these spares by root, in lasting.go. From 4,096 it refuses a declared read of a carrier that has none, before the read is sent. A carrier that has one usually only replaces it, and is refused from 5,120. No process is ended, and tools' calls keep their room.

**Cost.** Such a root's other carriers cannot read until some of those carriers have been sealed or fenced.

**Test.** `TestFailedReadsCostARootOnlyItsNewReads`, [the case](../../../test/cases/connectors/failed-reads-fill-gateway.py), and its variants for [a sibling's state](../../../test/cases/connectors/failed-reads-end-siblings-server.py) and [a shared process](../../../test/cases/connectors/failed-reads-fill-shared-gateway.py).

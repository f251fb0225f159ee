# Members that could not serve were made leaders, or stayed leaders

Status: fixed.

**Found by** a tester of replicas and broken links, in three ways:

- A partition's leader reached the other sinks and not the authority. It stayed, so effects and revokes stopped.
- A sink from before `service add --shared` won an election. It could not apply its log, which stopped every service in it.
- A leader of five handed over every 2 s to a preferred member that reached no majority.

**Cause.** Campaigns, the choice of a successor and stepping down each had their own test, and none asked whether the member could serve.

**Fix.** A replica finds these three flaws at each tick, and sends them with its health (`internal/replica/fitness.go`). With a flaw it campaigns last, and is no successor.
It hands over to a member that has had fewer flaws for 2 s, and then stands back as a remote member does. A leader that cannot apply its log hands over at once.

| option | why not |
|---|---|
| Forbid the campaign | The flawed member may have the only log that can win |
| Use the existing bit for an unfit member | While the authority is down, or no node has a new service's files, a leader with a stalled disk would find no successor |
| Count any one node of the authority as reached | That node may be cut off together with the sink |

**Cost.** Each sink sends two echo requests a second to each member of the control group. A cut-off leader is replaced after about 4.5 s. While the authority is down, a partition's election takes 300 ms longer.
Release 0.6.0 ignores the new bits and reports no flaw, so the fix is whole once a group's members are upgraded.

**Tests.** leader-cut-from-authority-stays.py, old-image-stops-shared-log.py and handover-to-member-without-majority.py in test/cases/replicas.

# The hostile table failed on a crowded machine

Status: fixed.

**Found by** CI, more than once. A revoke whose agent stalls took 2.2 s against 1.0 s for the agent that waits, and later, at the gateway over HTTP, 1.10 s against 0.08 s. The limit is 1 s more than the agent that waits.

**Cause.** The test had two faults, and the product none.

1. It compared two single times, so one stall of the machine could fail it.
2. At the gateway over HTTP, the two cells did not do the same work. The server sends the stalling agent's 6 MiB only once its question is declined, which is after the cut. The control's 6 MiB had crossed before the cut.

The second looked like a poll of one second, but the gateway has none on that path. Timestamps on a starved machine showed the question declined 0.35 s after the revoke began, by the gateway's check every 300 ms, and the answer then took 0.4 to 0.5 s.
In four plays there, those cells took 0.47 to 0.95 s, and their controls 0.11 to 0.15 s. The gateway's one second for a fenced agent to take a message begins after the permit is settled.

**Fix.** If [the meter of stalls](second-tries-needed-no-stall.md) saw a stall during a late cell's revoke, its row is played again on a new cluster, up to six times in all, and the shortest times of the cell and of its control are compared. The limit is unchanged.
The agent that ignores a question has a control of its own, whose answer also crosses as its revoke begins. A revoke that waits for as long as its agent stalls still fails in the first play, and every other rule applies to every play.

**Cost.** A run with no late cell plays two more cells.

**Failed attempts.** Running the table apart from the other packages made failures rarer, and `make integration` still does so. Further plays alone were not enough: with the old control, a very slow machine kept the cell late in three plays of three.
Going by order alone would miss a holder that waits for its agent for a few seconds.

**Tests.** `TestTheJudgeTellsAnAgentsDelayFromAStall` and `TestTheJudgeFindsPlantedFaults`. Two delays were also planted by hand, and each was found after six plays: a gateway that declines a question one second late, and a Go holder that waits two seconds for its agent to read.

**A second reader** found it as strict for a delay that is there in every play, and for every other rule. The new control is right, since the transfer is not the agent's doing.
At first every late row was played again, so a delay that shows in half of the plays failed a cell once in 64 runs, and not once in two. The meter was added for that reason.

# A stall of a few seconds could fail four integration tests

Status: fixed.

**Found by** reading every timeout and wait in `test/integration`, after [the hostile table failed](hostile-table-on-a-crowded-machine.md). None of the four had failed in CI, and none showed a fault of the product.

| test | cause | fix | evidence |
|---|---|---|---|
| "slow but alive", in both SDKs | A holder that is silent for a second loses a contested permit, by design, and a stall is such a silence | A holder that loses its key while [the meter of stalls](second-tries-needed-no-stall.md) sees a stall is given another, up to four. Each key must still act once | A holder that alone is stopped for 2.5 s fails. The test passes when it is stopped together with its processes |
| The gateway's "the call times out" | Its timeout of 1 s includes the admission, so it could end a call that the server never got | The timeout is 10 s | Stopping the gateway for 2.5 s, early in the call, failed the old test and not the new |
| `TestTheServerCanFreeAStoppedProcessesLocks` | The server's limit of 2 s could end the holder's transaction before its gate | The holder tries again until it is at the gate | By reading only |
| The Temporal scenarios | The tests' activity sent no heartbeat while it committed, so a stall and an election could use up its 5 s, and with them its only attempt | It sends heartbeats meanwhile. "slow spawn" still needs the fence's own, since the activity's code has not begun | By reading only |

**Cost.** The gateway's test takes 9 s longer.

**What a longer stall still fails.** Temporal's heartbeat timeout is 5 s, and so is the timeout in the hostile table's row of timeouts. That table waits 20 s for a revoke, and a test of a fleet has five minutes in all.

**A second reader** found the gateway's, PostgreSQL's and Temporal's tests as strict. Each asserts what it did, and the gateway's server is held by a file and not by the timeout.
"slow but alive" is as strict about acting twice, and for a holder that sends no heartbeats. At first a holder whose heartbeats are late only at times had four chances, so a further key now needs a stall.

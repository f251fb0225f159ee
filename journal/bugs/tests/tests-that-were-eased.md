# Two tests were eased after a failure

Status: fixed in part.

**Found by** a reader of the tests of 0.6.0.

**The stepping seeds** of the simulator had been given pieces of snapshots eight times as large, after followers installed snapshots for ever. That stall has since been mended. The allowance is gone, and the first 150 of those seeds pass, with 4000000022, which had failed.

**Four payments got `REVOKED`** once in `TestSuspensionsAndRenewalsHoldWhileNodesAreKilled`. The test was then made to wait for its payers before it let their root expire, on the guess that they had met the expiry.
The payers now run into the expiry again, and a `REVOKED` fails the test unless it came after the last renewal was begun. So a false one cannot pass for a true one.

**Open.** The guess is still unproven. The old test passed 46 times under the race detector: 12 as it was, 12 with a client that notices a cancellation ten times later, and 22 with that client and syncs of 10 to 30 ms.

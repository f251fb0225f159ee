# A second wrong address passed while its partition held an election

Status: fixed.

Found by reading, while looking for the cause of a failure of `TestAWrongAddressCannotStopAService`. That had [another cause](../proxy/hang-up-skips-the-checks.md).
This one was shown only by its own test.

**Cause.** `set-address` lets a node go if its partition has nothing to lose, and took "no leader" for that. But a wrong address for the leader brings on an election.
If the check ran before that ended, a second wrong address passed, and stopped the partition until an address was corrected.

**Wrong guess.** Four runs failed with "the call was canceled", which looked like a bug of the client. The runs' own time limit had sent SIGTERM to the command.

**Fix.** A partition has nothing to lose only if no majority of its members answers.

**Cost.** While a majority answers and waits for a person, its members cannot be given new addresses one by one. Start or correct the silent member first, or use `--offline`.

**Test.** `TestAPartitionInAnElectionHasSomethingToLose`.

In the same run `TestNothingStandsBeforeTheCut` posted to a node that it had just restarted, before that listened. It now waits until the node answers, and asserts what it did before.

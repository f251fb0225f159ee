# At cluster version 6, the new command's stop under a finished root is in no incident

Status: fixed.

**Found by** a tester of the operator's tools, who ran one list of commands with both releases' programs against a cluster at version 6.
A run made a payment and finished itself. The operator then ran `revoke --carrier` for its carrier, and revoked another root for the same reason. Both commands exited 0.
The audit log had no event for the stop, and the incident's bundle verified as whole, with exit status 0, without the finished root and its payment. If the stop is the only cut, there is no incident at all.
So an agent keeps itself out of the evidence by finishing first. The changelog says that a stop under a root that had finished or expired is in its incident's bundle, and names no version.
It shows with nodes of 0.6.0, and with new nodes until the last is upgraded. docs/upgrading.md has operators upgrade their programs early.

**Cause.** The command of 0.6.0 followed `RevokeCarrier` with a `Revoke` of the epochs in its answer, which logged the finished root. The new one calls `Plan.RepeatStop` in internal/cli/incident/carrier.go instead, and leaves the record to the shard.
`isLateStop` in internal/core/authority/answeredstops.go makes that record only from version 7, and the command does not look at the cluster's version.

The program of 0.6.0 does not have it, so this is a regression.

**Fix.** Below version 7 the command follows the stop with a `Revoke` of the epochs in its answer, as that of 0.6.0 did.

**Cost.** At version 6 the finished root becomes a member of the stop's incident, as it did with 0.6.0.

**Test.** A case, which went when the program stopped running beside those below version 7.

# An outage still loses the later follow-ups of a job that has acted

Status: open.

**Found by** a tester of the connectors, with River. A job of a kind outside `OnlyAct` acted, and then inserted three follow-ups one by one while the nodes were paused. Its timeout was 25 s. The third insert failed, the job was cancelled, and that follow-up was never made. The guide says that such an insert succeeds under an outage.

**Cause.** Each insert first waits 10 s for the cluster, and `spawnsLater` refuses once the job's context has ended. With River's default timeout of a minute, that would be the sixth insert. A unique follow-up waits for a second call too.

Release 0.6.0 has no late carriers, so its first insert fails. The fix of 39b54ed9 does not reach the later ones.

No fix has been tried. A delivery could remember the first outage and skip the later waits, but River's own insert still needs a context that has not ended. The guide advises one `InsertMany`.

**Test.** [The case](../../../test/cases/connectors/outage-times-out-follow-ups.py).

# A read that failed long ago makes a revoke need the gateway

Status: fixed.

**Found by** a tester of the MCP gateway. Under `--reads-have-no-effects`, a stdio server answered a read with -32603 and started nothing. The gateway was killed 10 s later, with no call under way. The revoke then waited for `helper processes`. The known issue names only a gateway that is lost during a read. The window now lasts for the carrier's life.

**Cause.** `outlastRead` keeps the read's spare open until the carrier's next fence. That is a stated cost of [an earlier fix](read-answered-with-error-starts-helper.md).

Release 0.6.0 does not have it: the revoke is acknowledged at once.

**Why it stays.** After -32603 the server may work on, and start a helper at any time. A sink cannot tell a dead gateway from a paused one whose server has done so.
A spare that ended after some time would turn this wait into a false acknowledgement. A restart with the same lock file ends the wait.

**Test.** [The case](../../../test/cases/connectors/old-failed-read-holds-revoke.py).

**Later.** [A declared read is believed](../../declared-reads-are-believed.md) to start no helper, and gets no spare.

# A stalled proxy with a fixed key shows the cluster's first OAuth token

Status: open.

**Found by** a tester of the masking of other services' tokens. Two services with fixed keys stood before one API, whose log quotes tokens. A proxy of one was paused during a read of the log, while the other service changed to OAuth. The agent read the valid token, and ordered with it after its revoke. That showed with each of three pauses, of about 3 to 15 s. The guide to credentials says that a proxy which sends any secret withholds such an answer.

**Cause.** Until a keeper has heard of another service's token, `askNodeAboutSiblings` goes by its node's copy of the control state, which is behind after a stall. It also takes an error, such as a lapsed lease, to mean that there is no token. The second that a new token waits does not help, since nothing confirms that copy.

Release 0.6.0 shows the token too. The fix in 33badb2d leaves this gap.

**What a fix needs.** None has been tried. Withholding on an error would make every service with a fixed key depend on the control group, and would miss a stall that is shorter than the lease.
A sound fix could have the cluster's first token wait until every node has heard of it or lost its lease, and have a node without a lease ask its witnesses.

**Test.** [The case](../../../test/cases/proxy/stalled-proxy-shows-first-oauth-token.py).

# After an upgrade or a key's rotation, a poll held the revoke

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. The job ended, and the permit of the agent's poll stayed open.

**Cause.** A poll must have [its job's credential](known-status-path-hides-new-job.md). This one did not, and its 202 named no job, so it could not be followed.

**Fix.** A read of the path of one of its root's open jobs is followed there. It costs an open permit for each such poll until the job ends.

**Test.** `TestAPollWithAnotherCredentialIsFollowedAsTheJobIs` in guard/httpguard.

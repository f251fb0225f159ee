# The query of a job's URL from 0.3.0 reached the archive

Status: fixed.

**Found by** a tester of the archive, who read [the change that copies the control group's log](restore-drops-setup-events.md). It was never released.
A `--job-url` with a key in its query was set under 0.3.0. After the upgrade, the key was in clear in `control/packs`.

**Cause.** 0.3.0 logged that setting as it was given. The copy hid only what began with a scheme, and a job's URL is a path.

**Fix.** The copy also hides the query of each `job-url=` in a `set-service` event. The nodes' own log keeps the event as 0.3.0 wrote it, and the changelog says to change that secret.

**Cost.** None.

**Test.** `TestTheControlGroupsEventsAreArchivedWithoutTheSecretsOfURLs`.

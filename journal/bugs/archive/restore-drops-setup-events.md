# A restore dropped the audit log's events about the cluster's setup

Status: fixed.

**Found by** a tester of the operator's tools. After a restore, `audit` lacked the events about API keys, secrets, nodes, versions, services, webhooks and providers.

**Cause.** They are in the control group, which has no stream in the archive.

**A wrong guess.** [An earlier fix](restore-drops-signal-reports.md) took it that only a stream could carry them. But a restore point need not hold the log: it can name it.

**Fix.** From version 5, the control group's leader copies each page of its log to a pack before it writes a point, and the point names those packs. It reads the log after the point's time, so "known until" holds for it.
The group keeps its events, so each new leader uploads them again, as does one that finds a page lost. A restore seeds the new control group with them, and `archive check` reads them.

**Cost.** Each point costs one more read of the store and of the log, and 40 bytes for each 1,000 events. A change costs an upload of the last page. A provider's and a service's URLs come back without their secrets.
A page that the store has lost does not stop a restore. The restore names it, and the log has one `lost` event in its place, which a list by actor or action does not show.

**Tests.** `TestARestoreHasTheEventsAboutTheClustersSetup`, `TestAPointHasEachEventOfTheControlGroupOnce` and `TestTheControlGroupsEventsAreArchivedWithoutTheSecretsOfURLs`.

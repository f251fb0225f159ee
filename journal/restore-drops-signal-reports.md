# A restore drops the audit log's reports on providers' signals

**Open. Found by** a tester of the operator's tools. After a restore, `audit` lacked `signal-revoked` and `signal-missed`, and the manual named only API keys, nodes and services. The revokes' own events stay.

**Cause.** Those events go to the control group, which has no stream in the archive. The same holds for webhooks, providers, secrets and versions. The manual now names them all.

**No fix has been tried.** Each way needs a new cluster version. A shard has no command that records only an event, and replicas of version 5 would not apply one. A restore point could carry the events, but it is written whole every few seconds, and they have no bound.
The first way is the smaller one: record each report at the shard that holds its signal's claim, and have `followMisses` ask the shards too.

**Test.** `test/cases/archive/restore-drops-signal-reports.py` shows it.

# A lock file proved nothing about a killed process of Celery's pool

Status: fixed.

Found by a tester of the adapters. The revoke was still pending after 75 s.

**Cause.** The parent and all its forks shared one lock and one holder's prefix.

**Fix.** A fork locks the first free numbered file beside the given one when it first acts, and reports that file's earlier holders. The parent tries those locks too, since a replacement may never act.

**Cost.** The parent lists permits about every 5 s for each numbered file that is free.

**Test.** `test/cases/adapters/killed-pool-child-holds-revoke.py`.

# A signal's report omitted a root whose call could still land

Status: fixed.

**Found by** a tester of keys and identities. One of the person's roots had just finished with an open permit, and the report said "1 of 1 acknowledged".

**Cause.** The shards returned only live epochs.

**Fix.** They also return the matching pending epochs, which the report includes. A signal that cuts nothing still has no report.

**Cost.** `SubjectPage` has a new field, which nodes of 0.6.0 ignore and do not send.

**Test.** `test/cases/access/signal-report-omits-pending-root.py`.

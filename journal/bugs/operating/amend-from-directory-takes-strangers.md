# `permit amend --from DIR` amended the effects of carriers outside the incident

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. A rebound carrier was stopped with `--out DIR`. The amendment then turned a stranger's unknown effect under the carrier's former root into `failed`, for good.

**Cause.** [The directory now keeps a carrier's stops](out-directory-forgets-carriers-stop.md), and with them the revokes of whole roots that stand in for a stop. Only `root reauthorize` left those roots out.

**Fix.** The amendment leaves them out too, and says so.

**Cost.** The stopped carrier's own rows under such a root must be named apart. `ledger export` keeps the whole root, since the certificate that covers the carrier there has all of its rows.

**Test.** test/cases/access/amend-from-directory-takes-strangers.py.

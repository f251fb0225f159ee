# The private part of a reference got into the ledger

Status: fixed.

**Found by** a tester of the clients. A job's URL with a signature in its query was in `ledger export` if a declaration ended its permit at once,
or a resolver handed the reference back.

**Cause.** The sink stripped the private part only from a reference that an open permit had kept. A settlement's own was filed whole.

**Fix.** It is stripped where every operation is put together for its partition, from each settlement and amendment that makes a row. Old entries replay as they did.

**Cost.** None. Rows that have such a secret keep it, so it must be changed.

**Test.** `TestNoRowHasThePrivatePartOfAReference` in guard/httpguard.

# A kind in OnlyAct started its worker after the revoke

Status: fixed.

A reader of the journal and the manual found it. The worker of a revoked job ran as far as its `Act`.

**Cause.** Such a kind asked the sink nothing before `Act`.

**Fix.** The middleware checks the token first. A fenced job is cancelled without running, unless its key has a receipt, which it then gets.
A worker that has already started is still not waited for outside `Act`. That is what `OnlyAct` declares, and what lets a resolver decide the job.

**Cost.** One more call to the sink for each such job. It writes nothing.

**Test.** `TestAKindThatOnlyActsDoesNotStartAfterTheRevoke`, in test/integration/river.

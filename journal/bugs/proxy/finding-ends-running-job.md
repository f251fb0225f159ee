# A finding that could not show a job ended the job's permit

Status: fixed.

**Found by** a tester of the proxy. An answer was lost. The resolver said a bare `committed`, or gave a 201 at an API that names jobs in a header. The revoke was acknowledged 7.9 s before the job ended.

**Cause.** The proxy took a finding without a job for proof that none ran. The guide asked resolvers to wait for jobs, but the example that owners copy did not.

**Fix.** A finding proves no more than its answer would have proved on arrival, and a missing part proves nothing. That holds for `refused` and `unknown` too, and for a 202 at a service that follows no jobs.
A resolver names a job with the new field `jobUrl`, or denies one with `noJob`. The example sends `noJob` only for a handler that its author has marked.

**Cost.** A revoke waits for a person where a resolver gives neither field and `--job-never` does not apply. That includes a lost 202 at a service that has declared 202 final, since a resolver's question does not know the declarations. The rule holds only once every proxy is upgraded.

**Rejected.** `finished` cannot deny a job, since every copy of the example sends it when the handler returns. An example that sent `noJob` for every answer but a 202 would have repeated that mistake.

**Elsewhere.** The guards in Go, Python and TypeScript infer nothing about jobs. They leave a 202 open, and their resolver is the owner's own function, which returns the outcome itself.

**Test.** [The case](../../../test/cases/proxy/finding-ends-running-job.py), and `TestAFindingEndsAPermitOnlyIfNoJobCanRun`.

# Under a memory limit, a large revoke never got its answer

Status: fixed.

**Found by** a tester of overload. With `GOMEMLIMIT=256MiB`, 13,000 roots were revoked by label. All were acknowledged, but every try of the call ended with a reset connection.

**Cause.** A reply counts towards its port's bytes. This one alone passed the port's 17 MiB, so the pool closed its connection, although the caller was reading.

**Fix.** One reply to a caller with a valid key or token counts as at most a quarter of the port's bytes, under JSON, gRPC and frames. It keeps that place until nearly all of it is sent, so at most four such replies are held at once. A queue of writes must be told of the reply beforehand, because TLS hands it over in small records.

**What was set aside.** Shortening a revoke's reply would have taken fields from programs that read them, and would not have helped bundles or certificates. `TOO_LARGE` would have been false, since the roots are revoked.

**Cost.** A port may hold its limit and four large replies more. Each was in memory before it was counted.

**Test.** `TestAReplyOfAnySizeFitsButNotAnyNumberOfThem`, and the case `stress/large-reply-never-arrives`, which was right in its one run since. The case uses JSON. No test sends such a reply under gRPC or frames.

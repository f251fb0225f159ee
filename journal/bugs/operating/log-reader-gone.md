# A node died, or froze, with the reader of its log

Status: fixed in part.

**Found by** a tester who ran the product as its manual says. When the reader of a node's standard error ended, the node's next line killed it with `SIGPIPE`,
and its calls under way waited for a person. When the reader only stalled, the node looked healthy until an election, whose line blocked its replicas for good.

**Cause.** Lines were written by whoever logged them, under one lock, and nothing asked for `SIGPIPE`.

**Fix.** `serve`, `dev`, `mcp` and `sinknode.Run` log through `internal/base/logqueue`. A caller waits up to 50 ms for its line, so a crash loses none while the reader keeps up.
After one such wait has run out, nobody waits: lines queue up to 1 MiB, and the rest are counted and dropped. Other commands still end on a broken pipe.

**Cost.** A line changes goroutines. A stalled reader loses lines.

**Tests.** `TestAProcessOutlivesItsLogsReader` and `TestAStalledReaderCostsOneWaitAndTheLinesThatDoNotFit`.

**Not covered.** A program that embeds a sink and sets its own `slog` handler must keep that from blocking. A stdio tool server writes to the gateway's standard error itself.

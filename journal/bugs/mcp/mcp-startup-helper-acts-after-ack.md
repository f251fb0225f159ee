# A stdio server's worker acted after the acknowledgement

Status: fixed.

Found by a tester of the MCP gateway. A server forked a worker at its start, which shared its input. The worker wrote after `revoke` had succeeded, and all through a suspension.

**Cause.** Every process that shared the input at the handshake counted as the server, so that `npx` and its child would not be helpers.

**Tried on paper.** One chain of processes down from the supervisor does not tell them apart: `npx` with its server, and a server with its worker, have the same shape.
Taking all but the first process for helpers is safe, but a suspension would then kill every server that `npx` runs. The counters in `/proc/PID/io` are a guess, and not every kernel has them.

**Fix.** On Linux the server's output is a Unix socket with `SO_PASSCRED`, so the kernel names the process that wrote the first response. That process and its ancestors are the server. Every other one is a helper, and so are all if the writer is unknown.
The same change mends two neighbours. A failed read of `/proc`, or a supervisor that is gone, no longer counts as "no children". And when no hold could be opened and the kill did not reach every helper, the call's own permit stays open.

**Cost.** A server that opens `/dev/stdout` by name fails, as it does under Node.js clients. A server with such a worker gets one more row for each carrier, and a suspension ends its process.

**Tests.** `TestProcesses` in guard/mcpguard: "a worker that it starts at once is a helper", and "a wrapper is no helper".
The integration tests' spy was such a worker, and is now the server's parent.

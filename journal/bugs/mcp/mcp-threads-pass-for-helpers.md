# The ledger had committed `helper processes` of a server that never had one

Status: fixed.

**Found by** a tester of the MCP gateway. A stdio server had a thread for each call, and no child. 600 calls that overlapped left one to four such rows.

**Cause.** Linux lists children by thread, so a listing during which a thread ends is repeated. After eight tries the gateway took "cannot tell" for a helper. That is safe for the revoke, and wrong for the certificate.

**Fix.** It then reads each process's parent, as it does on a kernel with no such lists. The end of a thread does not disturb that.

**Cost.** One pass over /proc, when eight listings have failed.

**Test.** `TestChildrenAreListedWhileThreadsEnd`, in guard/mcpguard/internal/supervisor.

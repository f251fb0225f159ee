# The gateway's tests ran out of time under the race detector

Status: fixed.

**Found by** CI, on a machine that had a fraction of its cores. Three tests of the MCP gateway could not list their server's tools within the gateway's minute, and the package took 18 minutes.

**Cause.** Every scripted server had a page of 1 MiB in its list of tools, which only two tests need. Each start of a gateway read that page, once or twice. Under the race detector that takes about a second of a processor, and some 25 tests do it at once, again and again, in one process.
The first guess was a lost answer in the reader of a stdio server's output. But one of the three used HTTP, and the other subtests of that run took ten times as long as they do alone.

**Fix.** The page is large only in the two tests that read it. One of those runs against all four kinds of server, and both now check the page's size. No limit has changed.

**Test.** `TestCallers`, in [callers_test.go](../../../guard/mcpguard/callers_test.go).

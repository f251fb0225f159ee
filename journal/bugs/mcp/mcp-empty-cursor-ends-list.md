# An empty cursor hid the rest of a server's tools

Status: fixed.

Found by reading the protocol of 2026-07-28, in which an empty `nextCursor` is a real cursor. Many servers send one to mean the end, so the gateway stopped there.

**Fix.** In that protocol it asks with the empty cursor, and goes on if that brings a new tool. Agents get a cursor that is not empty. **Cost.** One more request at each listing of such a server.

**Test.** `TestUncommonForms` in guard/mcpguard.

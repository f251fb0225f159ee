# A hold that a person settled before its call left later helpers uncovered

Found while fixing [its neighbour](mcp-settled-hold-still-covers.md). A call timed out, and a person truthfully settled its hold while no helper ran. The tool started one and ended, and the person settled the call. The helper acted after the acknowledgement. **This is narrowed, and still open.**

**Cause.** Nothing tells the gateway of a settlement.

**Fix.** The gateway already lists the open permits once a second while a call is in doubt. It now looks for the hold there too, and opens another if that is gone. A task's spare does the same. If a call's root can get no other, its own process is killed.

**What is left.** A fenced or suspended root gets no new permit, and a shared process cannot be killed, so the gateway has no means left there. A task's process is not killed before the task is settled. And a person may settle both before the gateway has looked.
Only the sink could close these, by refusing to settle a hold before its call. That needs a link between the two permits, which no record has. It was not tried.

**Cost.** A settled hold comes back. To settle it during a suspension costs the root its process.

**Tests.** `TestAPersonsSettlementUncoversNoHelper`, in guard/mcpguard. test/cases/mcp-temporal/mcp-hold-settled-before-its-call.py shows what is left.

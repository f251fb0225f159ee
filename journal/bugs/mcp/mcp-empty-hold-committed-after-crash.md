# A hold under which no helper ran was committed after a crash

Status: fixed.

Found in a review of the MCP gateway. A call in doubt had a hold and no helper, and the gateway was killed. Its restart recorded `helper processes` as `committed`, an effect that never was.

**Cause.** The restart took every dead gateway's hold for one that had seen a helper.

**Fix.** The private part of a hold's void scope says what was known as it opened. One that had seen no helper ends as `unknown`, since only the dead gateway knew whether one came. A task's spare ends as `failed`, since the task's row stands for it.

**Cost.** Such a carrier is indeterminate until a person amends the row. A gateway of 0.4.0 does not read the mark.

**Test.** `TestARestartMakesUpNoHelper`, in test/integration/mcp.

# A helper that a timed-out MCP call started had no hold

Status: fixed. The hold that is described here has since given way to [the call's spare](../../mcp-one-spare-for-each-call.md).

Found by a tester of the connectors. A tool ran past `--timeout`, started a helper, and answered. A true `--finished-within` ended the call's permit. The helper acted after the acknowledgement, and all through a suspension.

**Cause.** The gateway looked for helpers once, when it gave up on the call. The same followed from a person's settlement, and from an error such as -32603, after which a tool may work on.

**Fix.** A call that ends with its permit open gets a hold, although there is no helper yet. The hold ends once the call's permit has ended, and a look after that finds no helper. If none was ever seen, it ends as `failed`, which is no effect.
A fence kills the process for such a hold only if a helper comes.

A root that is already fenced or suspended gets no hold. Its own process is then killed. A shared one cannot be, so the gateway waits out the declared time itself, and looks again before it reports that it has stopped.
If no time is declared, the permit gets the reference `externalref.HelpersLeft`, so that no later one ends it.

**Tried on paper.** A hold until the late answer would never end for a tool that hangs in a shared process, and an error has no late answer.

**Cost.** Such a call shows two open permits, and an acknowledgement may come about a second after the call's has ended. Meanwhile the gateway lists the service's permits once a second.
A call that ends so during a suspension costs its root the process. At a shared process, one that does so after a fence waits twice the declared time, or for a person.

**Test.** `TestACallInDoubtMayYetStartAHelper`, in guard/mcpguard.

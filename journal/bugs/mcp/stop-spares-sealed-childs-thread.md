# A sealed sub-agent's thread goes on after the stop of its parent

Status: assumed, as for [any thread that a tool leaves](stop-leaves-servers-thread.md).

**Found by** a tester of the MCP gateway. A sub-agent's tool left a thread in a stdio server. The sub-agent finished and was sealed, as happens in a long-lived root. Its parent was then stopped, and the thread still wrote 10 s after the acknowledgement. Without the seal, the same stop ends it. The guide says that the stop of a carrier that has called a tool ends the process.

**Cause.** `isStopped` forgets a caller as soon as the authority says that it was sealed and not stopped. The seal spares its thread, and nothing watches its ancestors from then on.

Release 0.6.0 has it too, since no stop ended such a thread while a sibling lived.

**Why it stays.** To go on watching would not help: a sealed carrier leaves the manifest, so its parent's stop does not list it, and its token names no parent.
To end the process at the seal would bring back [a worse bug](seal-ends-live-siblings-server.md). A fix needs the authority to name a caller's ancestors before the seal, and to answer for them without their tokens. That has not been tried.

**Test.** [The case](../../../test/cases/authority/stop-spares-sealed-childs-thread.py).

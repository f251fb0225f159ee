# A retried node's agent orders twice if its input is a HumanMessage

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** Double write, after one passing fault of the model.

**Promise.** Each intended write goes out once. "A retried node's subgraph resumes from its checkpoints if it failed and has the same input" (agents.md).

**Trigger.** A node with a retry policy calls `agent.invoke({messages: [HumanMessage(..)]})`, and the model fails once after the tool call. The control writes the message as role and content.

**Seen.** In every run on 09e4ef39, and the control passes. Both languages order twice.

**SDKs of 879eaaa3.** They have it too. The parent of 8cbbb217 passes, so that commit brought it back.

**Cause.** `start_graph` / `startGraph` keep the input by reference. LangGraph's reducer then gives the message object a random id, in place, so the retry's equal input no longer compares equal. Take a snapshot before the graph runs, and leave messages' ids out.

**Fix.** The adapter compares copies of the inputs, taken before the graph runs and without the messages' ids.

**Cost.** A subgraph's input is copied to a depth of four.

**Test.** `test/cases/adapters/message-object-doubles-retried-agents-write.py`.

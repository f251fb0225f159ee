# A fenced OpenAI agent cannot run with a frozen client-side tool search

Status: fixed.

**Found by** a tester of the OpenAI Agents adapter. A fenced agent had `Object.freeze(toolSearchTool({ execution: "client", execute }))` among its tools. Every run failed with the SDK's `UserError`, which asked for the `execute` that had been given. Without the freeze it worked.

**Cause.** `getAllTools` in sdk/adapters/src/openai-agents.ts copies every frozen tool with a spread, also those that it does not change. The SDK keeps a search's executor under a symbol that is not enumerable, so the copy lacks it.

The SDK of 0.6.0 runs this agent, so this is a regression.

**Fix.** Only function tools are copied, since the adapter changes no others, and a copy keeps the hidden properties.

**Test.** [The case](../../../test/cases/adapters/frozen-tool-search-loses-its-executor.py).

# `make independent-check` fails at the MCP gateway

Status: open.

**Found by** a run with one cluster of adapters, which CI leaves out. It is open. Three of 55 checks broke, before and after [the spare for every call](mcp-settled-call-beside-rebound-sibling.md). The check that nothing acts after an acknowledgement held.

| check | what the samples show | by reading |
|---|---|---|
| 4, each row is a key that was sent | `unknown` rows of `helper processes` | The gateway opens those permits itself, and the checker does not know them |
| 17, a committed effect happened | `not_processed` rows of rebound carriers, for calls that never reached the server | Such a row claims no effect. Why the gateway refused those calls was not traced |
| 21, a good call is never blamed | A person's settlement of a `helper processes` permit is refused | It [must follow its call's](mcp-hold-settled-before-its-call.md) |

The checker seems out of date, but that is not proved, and it was not changed. Only the samples that it prints were read.

**To see it:** `make independent-check FLAGS='-duration 30s -faults 0 -effects 0 -adapters 1'`.

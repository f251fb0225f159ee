# Which answers prove that nothing happened

## The problem

The MCP gateway took `input_required` for "not processed; send it again". A tool paid a deposit, and then asked for input. One key, sent twice, paid twice,
and the final certificate said "0 effects, 2 not processed". MCP 2026-07-28 says only that input "is needed before the request can be completed".

This was the third such mistake, after [-32602](bugs/mcp/mcp-acted-but-refused.md) and [-32700](bugs/mcp/mcp-parse-error-after-acting.md).
So every answer that led to `refused` or `not_processed` was gone through with one question: can an ordinary server send it after its handler has run?

## The audit

| answer | it was | it is | why |
|---|---|---|---|
| `input_required` to a tool's call | `not_processed` | `unknown` | The tool itself returns it, at any point in its work |
| `input_required` to another method | `not_processed` | as that method's result | No tool runs |
| -32042, "visit a URL first", to a tool's call | `not_processed` | `unknown` | The tool throws it, as it may throw -32602 |
| any other error with the call's id, under a 3xx or 4xx | `refused` | `unknown` | The id shows that the call was read. The gateway's own test was named "a status after the tool acted", and expected `refused` |
| HTTP 406 | `refused` | `unknown` | A framework may choose a format only when it has the handler's result. An agent can then cause a 406 with its `Accept` header |
| HTTP 304 | `refused` | as a 200 to a read, and `unknown` to a write | It stands for a 200, and middleware often compares the tag of a finished answer |
| -32020, -32022 | `refused` | the same | MCP gives them only to a request's headers and version |
| a 3xx or 4xx from an MCP server, with no error that has the call's id | `refused` | the same | It is HTTP's own refusal, as from a rate limiter |
| a lost session, which a ping confirms | `not_processed` | the same | It is a 404 like any other. A ping before each call would prove more, at twice the round trips, and would still leave a window |
| 307, 308, 401, 407, 421, 425, 429, or a 4xx that asks for a retry | `not_processed` | the same | These claim no more than any other 4xx: that the request was not carried out |
| a request of which no byte was sent | `failed` | the same | It is the holder's own knowledge |

The rows that stayed rest on the assumption that an upstream keeps to its protocol. A handler that acts and then answers 400 or 307 cannot be told from one that refuses.
The rows for 406 and 304 come from reasoning about frameworks, and none was run to confirm them. They changed in Go, Python and TypeScript, and in the vectors that all three pass.

## The key of a round

Once a round is an effect, the next round needs another key, and a repeat of a round needs the same key. Only the last option was built.

| a round's key is the agent's key and | what goes wrong |
|---|---|
| the server's `requestState` | A server may give no state, or the same state twice. The third round then gets the second round's answer for ever |
| that state and the agent's input | An agent that starts over is asked again. If the person or the model answers differently, the last round acts twice |
| a number, which the gateway finds by walking the stored rounds | It must guess whether a request repeats a round or answers it, in just those two cases. It also costs a look-up for each earlier round |
| **a number that the gateway writes into `requestState`** | The agent sees another state than the server wrote. MCP has clients send it back unread, so they do not notice |

A call with no key keeps the server's own state, since each of its rounds has a random key anyway. A state without the gateway's mark counts as the first round.
So a call that an older gateway completed still replays, and a call that it left half done still goes on.

A round is `unknown` and not `committed`, since "committed" beside a booking that nobody confirmed would be false.

## The cost

A carrier whose tool asked for input is indeterminate in its certificate, and its root stays on the nodes until the row is amended, as after any tool's error.
After -32042 an agent needs a new key, since that protocol's retry has nothing that tells it from a repeat.

## The second reading

Two of the changes were mended.

- A write's 304 had become `committed`. HTTP defines 304 only for `GET` and `HEAD`, and an API that sends it to a write may mean that it did nothing. It is now `unknown`, as a write's 302 is.
- `--not-processed-status 429` had stopped working for an MCP error with the call's id, since the status was dropped on the way to the classifier.
  A rate limiter that repeats the id would have left an `unknown` row for each refusal, with no remedy. `TestAStatusThatIsDeclaredNotProcessed` covers it.

The others stand. -32042 and `input_required` come from the tool's own code, and nothing in either says that it has not acted.
HTTP defines 406 by the representation that the server cannot give, and not by what was done. Each costs an `unknown` row, where the other choice costs a false certificate.
406 can be declared to mean "not processed". A question cannot, so a tool that always asks for a confirmation makes each of its carriers indeterminate. That is the largest cost.

Rounds were read for a round that starts a task, a call that has a key in only some rounds, and a state that an agent forges. The last only gives the agent a new key, which it can have anyway.

**Tests.** `TestRounds` and `TestOutcomes` in guard/mcpguard, of which 12 cases failed before the change; sdk/vectors/classify.json.
The hostile table had been eased to refuse only with -32022. It now gives -32602 to half of those cells, and requires exactly one `unknown` row of each.

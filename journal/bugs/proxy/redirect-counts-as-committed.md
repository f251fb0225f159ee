# A 301, a 302 or a tool's error counted as `committed`, also if nothing happened

Status: fixed.

**Found by** a trial with Gitea, whose redirect to its login page was certified as an effect.

**Cause.** A form that has been carried out and one that was turned away both get `302` and a `Location`. A tool sets `isError` before or after it has acted,
and SDKs send errors such as "invalid params" at either time. The outcome was a guess.

| outcome | verdict |
|---|---|
| `refused` | It hides effects that happened, which is the one lie that a certificate must not tell |
| `committed` | It was kept at first, since `unknown` has the cost below. But it certifies effects that never happened |
| **`unknown`** | It is never false, and is what a queue's worker gets for its error |

**Fix.** A write's 301 or 302, a tool's `isError` and those errors are `unknown`, in Go, Python and TypeScript. The caller and its replays get the same answer as before, and no revoke waits.
A 303 stays `committed`, since HTTP defines it as the answer to a request that was handled. An API that turns a request away with a 303 or a 200 is beyond what a proxy can see.

**Cost.** A run with one such answer is certified `indeterminate`, and its root stays on the nodes until the outcome is amended. `--no-effects` spares the calls that change nothing.

**Tests.** sdk/vectors/classify.json, `countsARedirectAfterAnEffect` in guard/httpguard, and `TestOutcomes` in guard/mcpguard.

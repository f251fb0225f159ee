# Two habits of asyncio misled the Python guard

Status: fixed.

**Found by** a tester of the clients.

| how it showed | cause | fix |
|---|---|---|
| With `async def resolves`, a resolver voided another upstream's attempt, which landed after the acknowledgement | A coroutine is true, so it claimed every scope | `run_resolver` refuses an async function, and no awaitable counts as yes |
| An act's own `asyncio.run` raised `CancelledError`, and `--finished-within` never started | That is no `Exception`, so the sink was not told that the holder had stopped | It counts as any other error of the act |

TypeScript takes only `true`. Python does not, since `re.match` is a natural `resolves`.

**Cost.** `run` raises `OUTCOME_UNKNOWN`, with the `CancelledError` as its cause. The package imports asyncio.

**Tests.** `test_an_answer_that_has_not_come_claims_no_scope` and `test_a_cancelled_act_reports_that_it_has_stopped`.

# A stopped agent's approved call ran under an earlier turn's carrier

Status: fixed.

Found by a tester of the adapters. With the OpenAI SDK and the AI SDK, a second turn's order landed after its agent's stop was acknowledged.

**Cause.** A carrier was named by a count, which began again in the resumed run.

**Fix.** The saved state says which carrier it had: OpenAI's in the field `rootfence`, and the AI SDK's at the end of the approval's id. Later turns count on from there. A name from the turn's input would have merged two turns with equal inputs.

**Cost.** An approval that 0.6.0 asked for has no such mark, and keeps its old meaning.

**Test.** `test/cases/adapters/stopped-agent-acts-after-approval.py`.

# A task that a person settles leaves its helper with no hold

Found by a tester of the MCP gateway. A task started a helper, and was cancelled or failed with no result. A person truthfully settled it. The helper acted after a suspension had taken hold, or after a revoke at a shared process. **This is still open.**

**Cause.** A task's own permit covers its helpers until `AfterTask`, which the resolver calls only when it sees a final result.

**Not tried.** Opening a hold when the resolver sees such an end would race with the person. Treating each task as [a call in doubt](mcp-timed-out-call-leaves-helper-uncovered.md) would not, but gives every task a second permit.

**Test.** test/cases/mcp-temporal/mcp-settled-task-leaves-helper-uncovered.py, also with `--failed` and `--shared`.

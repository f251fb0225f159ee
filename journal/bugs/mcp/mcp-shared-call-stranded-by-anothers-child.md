# Another root's child process cost a fenced call its answer

Status: fixed.

A tester of the gateway's fixes revoked a root in mid-call at a shared process, while another root's tool ran a child. The result was thrown away, and the revoke never ended.

**Cause.** With no hold to be had after the fence, [the new code](mcp-unseen-helpers.md) looked once, and gave up. No release had this bug.

**Fix.** The call waits under its own permit until no helper runs. **Cost.** Its answer comes that much later.

**Test.** `TestHelpersAndFences` ("a fenced call at a shared process keeps its answer").

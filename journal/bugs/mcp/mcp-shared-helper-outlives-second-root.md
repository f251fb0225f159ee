# A hold that a person had settled still covered new helpers

Status: fixed.

A tester of the gateway's fixes settled a shared process's hold by hand. The rebound carrier then started another helper, which acted after its second root's acknowledgement.

**Cause.** [The new holds](mcp-unseen-helpers.md) stayed the carrier's cover after their fence. **Fix.** A hold that meets a fence goes on waiting, and covers no later call. **Cost.** None.

**Test.** `TestHelpersAndFences` ("a settled hold covers no later helper").

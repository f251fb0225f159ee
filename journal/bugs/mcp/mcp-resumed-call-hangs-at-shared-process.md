# A call that met a suspension was not answered after the resume

Status: fixed.

Found by a tester of the gateway's fixes, with `--shared-process` and another root's helper. No release had this bug.

**Cause.** [A call whose hold is refused](mcp-shared-call-stranded-by-anothers-child.md) waits for the helpers' end. That is right for a revoke, but a suspension ends.

**Fix.** Under a suspension it keeps asking for its hold. **Cost.** None. **Test.** `TestHelpersAndFences`, "a suspended call at a shared process is answered".

# A Go workflow whose converter takes no text was stuck

Status: fixed.

Found by a tester of the fixes to Temporal. Every task panicked if the first activity was called with a converter for protobuf only. No release had this bug.

**Cause.** [The mark that keeps old workers off a run](temporal-rolling-workers-wedge-run.md) was encoded by the caller's converter.

**Fix.** It uses the default converter, and holds nothing secret. **Cost.** None. **Test.** `restWithoutText`, in the Go scenario `client`.

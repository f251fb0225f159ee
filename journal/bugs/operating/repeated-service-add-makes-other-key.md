# A repeated `service add` made another key under the same id

Status: fixed.

**Found** by a tester of the operator's tools. In an older copy of the directory it wrote a trust.json that refused honest certificates.

**Cause.** The plan lacked the service, and the cluster took the call for a repeat.

**Fix.** `CheckCurrent` refuses a plan that lacks the key of a service with a leader. A service with [no replica that answers](repeated-service-add-without-leader.md) cannot be told from an interrupted `service add`, and still passes.

**Test.** `TestAnOldCopyOfThePlanIsRefused`.

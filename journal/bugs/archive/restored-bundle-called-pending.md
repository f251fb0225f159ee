# `verify` called a restored root's final revoke pending

Status: fixed.

**Found** by a tester of the operator's tools. Its summary gave that as the reason for unchecked rows.

**Cause.** One text served provisional and incomplete certificates.

**Fix.** The text names both.

**Test.** The case of a pending ledger in `internal/cli/verify_test.go`.

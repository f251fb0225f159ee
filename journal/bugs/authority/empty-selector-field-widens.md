# An empty field widened a revoke, a suspension or a resume

Status: fixed.

**Found by** a tester of the clients. Python's `suspend(labels=..., issuer="")` selected by the labels alone, as after an unset variable.

**Cause.** A node cannot tell an empty field from none, and the clients refused only `None` and `undefined`.

**Fix.** The Python and TypeScript clients refuse an empty `issuer` or `labels` where no root is named, a `suspension` of 0, and an empty `suspendedBy`.
Python's defaults are now a value of their own. The command already refused an empty `--issuer`, and now refuses `--suspended-by=` and `--suspension 0`.

The first fix missed a `suspension` of `"0"`, as read from a variable, and TypeScript's `Infinity`, which JSON makes null. Both clients now take only a whole number.

The Go client takes the API's own messages, in which an empty field is one that was left out. It has nothing to check. Python's `labels=None` still means none.

**Cost.** A program that passed an empty value for "any" must leave the field out.

**Tests.** "An empty field widens no selection" in both clients' tests, and internal/cli/lifecycle_test.go.

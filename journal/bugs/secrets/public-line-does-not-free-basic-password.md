# `public = TEXT` did not free a former short password

Status: fixed.

**Found by** a tester of the proxy's fixes. Answers with the word `sandbox` got 424, although the owner had added the line that the error advises.

**Cause.** The line was compared with the whole former value, but each part of that value is searched for.

**Fix.** The line now frees a short part too.

**Test.** [The case](../../../test/cases/proxy/public-line-does-not-free-basic-password.py).

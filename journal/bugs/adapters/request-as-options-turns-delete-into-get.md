# A Request that was given as options turned a DELETE into a GET

Status: fixed.

Found by a tester of the clients. The call returned 200, and nothing was deleted.

**Cause.** The options were copied with a spread, which takes none of a `Request`'s fields.

**Fix.** The method, the handling of redirects and the signal are passed on by name.

**Cost.** None.

**Test.** `test/cases/adapters/request-as-options-turns-delete-into-get.py`.

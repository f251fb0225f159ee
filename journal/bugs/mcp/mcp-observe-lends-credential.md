# In observe mode the gateway lent its credential to anyone

Status: fixed.

Found by a tester of the gateway. A call with no token and no credential reached the tool server with the gateway's.

**Cause.** The gateway had one endpoint, which added the credential to every request.

**Fix.** Such a caller gets an endpoint without it, for its calls, its session and its tasks. That sends the caller's `Authorization`, and its values for the headers that the credential file names.
Callers with no session share one at the server only if their credentials are the same. A key in the URL cannot be left out, so there such calls are refused.

**Stdio** has no place for a caller's credential, and the gateway cannot tell which part of a server's environment or files is one.
At first such a call passed, and acted with all that the server has. It is now refused, as for a key in the URL. An emptied environment would still leave the server its files and arguments.

**Cost.** An old caller now needs its own credential, as it did before there was a gateway. Observe mode lets nothing through to a stdio server.

**Test.** "the gateway lends no credential" and "a command lends no environment", in the gateway's `TestObserveMode`.

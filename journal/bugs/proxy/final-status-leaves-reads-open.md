# A new `--final-status` did not end a read that had got that status

Status: fixed.

**Found by** a tester of the proxy. A `GET` and a `POST` each got 500. `--final-status 500` then ended only the second.

**Cause.** The sink learns a status from the name of the declaration that would have ended the attempt. For a read, guards named `reads-have-no-effects`.

**Fix.** In all three languages a guard names the status if there is one. The sink knows by itself that a call is a read, and still offers that declaration. It costs nothing.

**Tests.** `TestAnOutcomeDoesNotDependOnWhenTheOwnerDeclares` in guard/httpguard, and "500 to a read" in sdk/vectors/classify.json.

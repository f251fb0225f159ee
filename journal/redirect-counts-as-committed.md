# A 301, a 302 or a tool's error counts as `committed`, also if nothing happened

**Found by** a trial with Gitea, whose redirect to its login page was certified as an effect.

**Why the answer cannot tell.** A form that has been carried out and one that was turned away both get `302` and a `Location`. A tool sets `isError` before or after it has acted.
The same goes for a 200 whose body says no. Only the API's owner knows, and often only for each path.

| outcome | verdict |
|---|---|
| `refused` | It hides effects that happened, which is the one lie that a certificate must not tell |
| `unknown` | It is never false. But every run with one redirected form or one tool error would be certified `indeterminate`, with no declaration to mend that, and a 200 that says no would stay as it is. Programs that follow the documented table would break |
| **`committed`** | It stays. The count of effects may be too high and is never too low, and nothing can land later |

`unknown` was weighed and not built. It needs a new declaration to be usable.

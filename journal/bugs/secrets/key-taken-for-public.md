# A key in a header named like an account was shown

Status: fixed.

Found by a tester of the proxy. `X-Honeycomb-Team` holds a key, and its name made the line public.

**Fix.** Such a line is in doubt if its value has a long random run, so an answer that quotes it is withheld. The limit is 20 characters, or over 32 under a name that surely means a tenant.
Doubting every random value would have withheld most answers of an API that quotes its account's id.

**Cost.** An owner may have to mark a line `public`. **Test.** `TestOnlySecretsAreMasked`.

# Python and TypeScript dropped the URLs that they were given

Status: fixed.

A tester who followed the guides gave both clients the operator ports. They fetched the map there, and sent the revoke to the agents' ports, which were out of reach.

**Cause.** Routes came from the map alone. **Fix.** A call with a key goes to a given URL at which an authority node has answered, and to the map's if that fails.
A call without a key still uses the map, since an operator port would refuse it.

**Cost.** One more `GetMap` for each given URL that is tried. **Tests.** "a call with a key goes to the URL that was given", in each of the two clients.

# Python and TypeScript lost a service whose nodes were replaced

Status: fixed.

Found by a tester of the operator's tools. After a service's three nodes were replaced one at a time, a long-lived client never found it again.

**Cause.** The map was fetched only once every node of the service had failed, and only from nodes that the client had called.

**Fix.** It is asked of any node in the map, and a client that is served asks every 30 s. **Cost.** One `GetMap` in that time for each busy client.

**Tests.** "a service whose nodes are all replaced is found through another node of the map", in each of the two clients.

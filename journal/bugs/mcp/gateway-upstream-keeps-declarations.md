# A gateway that was given another tool server kept the service's declarations

Status: fixed.

**Found by** reading the code, beside [the proxy's edited upstream](../proxy/edited-upstream-keeps-resolver.md). After `rootfence mcp` was started with another `--upstream`,
`--no-effects 'tool:read_*'` applied to the new server's tools, and a payment landed 3 s after the acknowledgement. A new declaration also ended the old server's open permits,
and the new server was asked about the old one's tasks.

**Cause.** Nothing named a gateway's server. The proxy's fix rests on its being a node, and a gateway is a client with the service's key.

**Fix.** A gateway that starts tells the control group a digest of its URL or command (`NoteToolServer`, from version 5). The service's first server keeps the scopes and declarations that it had.
Any other's permits name their place, as a moved proxy's do, and the declarations move as they do for `service set --upstream`. Another server's word on a task counts only if the task's `createdAt` is the same.
Not asking at all would strand the tasks of a server that keeps them on disk, and is restarted from another path.
A gateway that gets no answer names its place, so no other server's declarations apply, and asks again. Below version 5 it runs as before.

| other way | against |
|---|---|
| Refuse to start with another server | Every new version of a command would take the gateway down, also where nothing is declared |
| The operator names the new server, as for the proxy | One who forgets then declares for the old server, and ends its open permits |
| Note a server at its first admission | Two gateways would move the declarations with each call, or going back would not move them |

The first attempt stopped at this: gateways of one server may each have their own sidecar's URL, and a command may change with each version. Those now count as different servers, which is safe, and `--server-name` joins them.

**Cost.** After a change of the URL or command without `--server-name`, revokes wait until the owner declares again, and a new declaration does not end the earlier permits.
A server that is replaced behind the same URL or command cannot be noticed, unless its name changes. In a service that also has a proxy, only the first tool server has declarations.

**Tests.** `TestDeclarationsHoldForOneServer` and `TestAnotherServersTaskWithTheSameIDEndsNoPermit`, in guard/mcpguard.

# A gateway that is given another tool server keeps the service's declarations

**Found by** reading the code, beside [the proxy's edited upstream](edited-upstream-keeps-resolver.md). After `rootfence mcp` is started with another `--upstream`,
`--no-effects 'tool:read_*'` applies to the new server's tools, and a new declaration to the old one's open permits.

**Not fixed.** The proxy's fix rests on its being a node, with one URL that the cluster can note and a command that names the next. A gateway is a client with the service's key,
like any guard. Several may run, each with its own sidecar's URL or a command line that changes with every version, so neither says which server is meant.
A fix needs a name for the server in `Admit`, and a way to declare for that name. None was built.

Until then, give another tool server another service, or run `rootfence service declare NAME --replace` first.

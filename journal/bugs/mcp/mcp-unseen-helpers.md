# Helpers that the gateway did not wait for

Status: assumed.

Found by reading the manual's caveats. A stdio server's helpers could act after the acknowledgement in three settings.

**With `--shared-process`: fixed.** The gateway can see them, and cannot kill them for one root. So each carrier that calls while a helper runs gets a hold that lasts until none does.
Serving the shared process from the table of roots' processes was the first idea. That would start it twice, and the flag is there for servers that can run only once.
It costs a revoke that waits for a person at a server with a lasting helper. `TestProcesses` ("a revoke waits for a shared one's helpers") shows it.

**Under Docker, and off Linux: refused.** The gateway's child is then a client, and the server runs below a daemon, perhaps on another machine. Off Linux a supervisor cannot adopt orphans, so it can neither list them nor prove them dead.
After each start the gateway looks at all of the command's processes, so a wrapper hides nothing. If one is a known client of a container engine or a remote shell, or the system is not Linux, it refuses the server.
`--no-helpers` is the owner's word that there is nothing to see. Even then the client's death does not count as the end of a task.

The first verdict was that no fix exists, since a list of names is a guess. It is, but only in what it lets pass: a relay with another name looks like a server that calls a remote API,
which [the assumption](../../../docs/promises.md) that a result ends the work covers. Leaving every call's permit to a person would be true too, and of no use.

**A relay that hands over its input and output: refused.** The kernel says which process wrote the first answer. If that is no descendant of the command, the name does not matter.
`TestAServerThatAnswersFromElsewhereIsRefused` shows it.

**A relay that copies messages: no fix exists.** It reads a request, writes to a socket, reads from that, and answers. A server that calls a database does just the same, and nothing on the gateway's side of the socket differs.
To refuse every server that has a socket would refuse nearly all. Only the owner knows what the other end does after an answer.

**Cost.** Such gateways do not start until they move or get the flag, and so does one whose server starts `ssh` for a tunnel.

**Tests.** `TestAServerBehindDockerIsRefused`, in guard/mcpguard, has a mock client that hands its input to a daemon. No real engine was run, and the refusal off Linux is only compiled.

A relay that the gateway does not know [cannot be found](../../mcp-unknown-relay.md).

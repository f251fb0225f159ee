# A relay that the gateway does not know cannot be found

## The claim

The gateway kills a stdio server's helper processes at a revoke. If its command only relays messages to a server elsewhere, that server's helpers act on after the acknowledgement.
The gateway refuses the relays that it [knows by name](bugs/mcp/mcp-unseen-helpers.md), and those that hand their output to another process. The claim is that no rule finds them all.

## The proof

Take two commands. Each answers the handshake, `ping` and `tools/list` by itself. For a tool's call, each writes to an encrypted connection, reads a reply, and answers.
The first is an ordinary server whose tool calls an API that has finished when it replies. The second's peer is an MCP server that leaves a helper running.
On the gateway's machine they make the same system calls, and can be the same program. So the gateway accepts both or refuses both, and to refuse the first is to refuse nearly every server.

## Attempts to refute it

A second reader argued these through, and built none.

| attempt | why it fails |
|---|---|
| Refuse a command that has a socket open | That is every server with a database, and a relay can connect at its first call |
| Send a `ping` with a long id, and see in `/proc` whether the process reads it twice | It would find a relay that copies bytes, such as the one that showed the bug. A relay built on an SDK answers `ping` itself, and a wrapper that pipes through `cat` would be refused. It mends an example, and not the kind |
| Start the command once with no network, and refuse it if the handshake fails | A server that connects to its database at the start fails too, and the relay of the proof passes |
| Follow a Unix socket to its peer, and kill that peer's new children | The peer may be PostgreSQL, whose children serve others. TCP has no such peer |
| Have the owner declare that the command is no relay | That is the assumption, with one more flag for every user |

The argument stands. A server behind such a relay is a remote server, and falls under the assumption that an upstream's final answer means that its work has ended.

**The best behaviour** is that of a server at a URL: a revoke waits for the calls under way, no later call passes, and the relay is then killed, which closes the server's input.
`TestAnUnknownRelayIsFencedAsARemoteServer` in guard/mcpguard checks that.

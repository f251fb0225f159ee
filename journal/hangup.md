# SIGHUP

## The problem

Only SIGINT and SIGTERM were handled. SIGHUP, which log rotation, a habit of reloading and a closed terminal all send, killed a node or a gateway at once.
The upstream acted, the agent got no answer, and the open permit held the root's revoke until a resolver or a person ended it.

## The options

| option | result |
|---|---|
| Stop cleanly, everywhere | Log rotation signals every machine at about the same time, so it would be an outage |
| Ignore it, everywhere | `dev`, `demo` and `drill` would outlive their terminal, with all their processes |
| `serve`, `mcp` and `sinknode.Run` ignore it, and every other command stops cleanly | Chosen |

The process catches the signal, and does not set it to ignored, because child processes inherit an ignored signal. Under `nohup` it is ignored already, and stays so.
A second SIGINT ends a command at once, but a second SIGHUP does not, since a closing terminal and its shell can each send one.

A program that uses a guard as a library handles its own signals. The examples for PostgreSQL and River stop cleanly on SIGHUP.
The tests are `TestAHangupKillsNothing` and `TestDevStopsCleanlyWhenItsTerminalCloses`.

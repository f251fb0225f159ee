# Helpers that the gateway did not wait for

Found by reading the manual's caveats. A stdio server's helpers could act after the acknowledgement in three settings.

**With `--shared-process`: fixed.** The gateway can see them, and cannot kill them for one root. So each carrier that calls while a helper runs gets a hold that lasts until none does.
Serving the shared process from the table of roots' processes was the first idea. That would start it twice, and the flag is there for servers that can run only once.
It costs a revoke that waits for a person at a server with a lasting helper. `TestProcesses` ("a revoke waits for a shared one's helpers") shows it.

**Under Docker: no fix.** The gateway's child is a client, and the server runs below a daemon, perhaps on another machine. To the gateway that is the same as a server that calls a remote API and leaves work there,
which only [the assumption](../docs/promises.md) that a result ends the work can cover. Refusing commands by name would be a guess.

**Off Linux: open.** A supervisor cannot adopt orphans there, so it can neither list them nor prove them dead. The only true answer is to leave every call's permit to a person, or to refuse stdio servers. Neither was built, since no other system is tested.

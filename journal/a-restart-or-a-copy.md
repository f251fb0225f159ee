# Telling a restarted PostgreSQL from a copy

## The problem

A server that has crashed and restarted may void the attempts of its earlier run. A copy of its files may not, since the original can still commit them.
Both have the same data. [The last fix](bugs/postgres-and-river/running-copy-is-taken-for-the-original.md) compared the address at which the server took the session. That was wrong in both directions:

- Two servers on loopback, or on Unix sockets, have one address. A resolver on the copy voided an attempt, the revoke was acknowledged, and the original then committed.
- One server can have two addresses. After a restart, a process at the second could not void the attempts of a dead holder that had used the first.

The cause of both is that an address means something only to the machine that uses it.

## Options

| option | verdict |
|---|---|
| A later run speaks only to a process that saw the earlier run at the same address | A prototype of 18 lines passed both scripts. Two tests failed, in which a new process voids after a crash, as after a machine's reboot |
| That, with the runs kept beside a lock file | Not built. pgguard's processes are stateless, and every user would need a file |
| Never let a later run void | Every crash of the database during an effect would need a person |
| **That, and the holder's own sighting in the permit** | Chosen. The permit already outlives the holder, and needs no file |

A *route* is the process's host name and the other end of its connection. A later run voids an attempt only if the route that now leads to it once led to the attempt's run, at the same address of the server.
A process knows that from its own marks, from a look that it takes every 5 s, or from the holder's route in the permit's scope.

An attempt now also commits only in the run that it was admitted for. Otherwise a holder could commit in one successor of a run while a resolver voided in another.

The host name counts even where the server's address is not loopback, because private networks repeat addresses: two machines' first containers have the same one.

## A host name that moves

The first route took the host name for the machine. A StatefulSet's Pod keeps its name on another machine, and a database beside it is at 127.0.0.1 on both.
If the Pod's volume is restored there while the old Pod still runs, the copy would void the original's attempts. Lock files had the same flaw, and reading their fix showed this one.
Both now take the machine's name from one function, which adds `ROOTFENCE_MACHINE`, or in a Pod the kernel's boot id.
The boot id for every process was rejected: a reboot of a machine that has both the service and its database, the commonest crash, would then always need a person.
The cost is that a Pod which moves or reboots together with its database cannot void its earlier attempts.

## What is left

If the server restarts, and no process that saw its earlier run survives, a process on the holder's machine or a person must end the attempt. Before, any process at the holder's address could.
That is a wait with a clear message, in the place of a false acknowledgement.

A route that is moved to a running copy, or a clone of the whole machine with its name, looks exactly like a restart. It stays outside the assumptions.

A second reader found no way round the rule but such a route. Two machines with one host name, or two tunnels whose dialer gives no address, count as one route.
The tests of copies and restarts also pass on PostgreSQL 18.

**Tests.** test/integration/postgres/routes_test.go.

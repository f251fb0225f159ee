# Proof that a holder has died

A declared time ends a permit only after its holder has stopped sending. Silence proves nothing, since a paused holder can wake and send.
So a killed Python worker, a proxy that came back after a `chown` of its volume, and one that came back on an empty volume each held a revoke until a person came.

## The lock file

A process that takes a file's lock knows that the last holder is dead, unless the file is a copy. The lock's name had the file's time of change, which no copy can keep, but which a `chown` alters too.

| in its place | verdict |
|---|---|
| The time of the last write | `cp -a` keeps it. A restored volume in a pod of the same name can have the same device and inode too |
| The kernel's boot id, which would also survive a new host name | It is lost at a reboot, and virtual machines that are cloned with their memory share it |
| **The file's time of birth** | Chosen, on Linux, where no program can set it. Elsewhere the name keeps the time of change |

A new kind of name would have lost the proof at the upgrade, when nodes do restart. So Go notes the old time of change inside the file, beside its time of birth, and goes on using it while that birth is the file's own.

Python's `stat` has no time of birth on Linux, so the client calls `statx` through ctypes. Node has no `flock`, and a native module would be the client's first dependency.
A listening socket is no substitute, since two containers with one volume do not see each other's. So TypeScript lends its open file to the program `flock`, whose lock stays with that file.

At first a worker that ran one effect and exited did not live long enough to report its predecessor's permits. Closing the guard now waits for the report that is under way.

**Tests.** internal/base/lockfile, and the case `killed and restarted` of both clients' suite.

## A 502 for which nothing was sent

An API's restart behind nginx gave 20 of 20 calls a 502. Each held a revoke or, with a declared time, ended as `unknown`, although nginx had never reached the API.
Only nginx knows that, so an owner can declare a header by which it says so. The value must be `1`, so that a configuration which sends `0` or `false` for the other case is not misread.
The outcome is `not_processed`, which already frees a key and is counted in certificates.

The obvious condition, that `$upstream_bytes_sent` is 0, is wrong. nginx fills that variable in when a try ends, so it is still 0 in the headers of the API's own 502. The guide's configuration also requires that nothing was received.

**Tests.** `TestOnlyA502ForWhichNginxSentNothingFreesItsKey` runs that configuration in nginx. Four shared vectors cover the three languages.

## An attested exit

No lock helps a container whose volume is gone. Its orchestrator saw it exit, so a key with the role `attester` may say so. That marks the holder as stopped, exactly as a lock does, and ends no permit by itself.
The partition adds the key's name to the row's declaration when it applies the settlement, since a gateway's resolver relies on a stopped holder too. The name thus reaches certificates with no new format.

The container's id is a part of the holder, beside the lock's name. A field of its own would have changed the admission in frames, JSON and the log, and permits from before the upgrade's end would have had none.

An admission can arrive after its container's exit was attested. Its holder never heard the answer, so it cannot act, but its permit holds a revoke.

| option | verdict |
|---|---|
| Store the exited containers in each partition | Each pod's exit would write to every partition, and the list would need an expiry that a later admission still misses |
| Store them in the cluster's map | Each exit would have every client fetch the map |
| **Store nothing, and tell the attester which containers are silent** | Chosen. The same loop covers a partition that was down, and an attester that restarted. The attester must remember what has exited |

Each call lists all open permits. We did not time that under load.

A second reading tried a key of each of the eight other kinds of role, and each got `FORBIDDEN`. An operator's key can attest, as it can do everything.
We ended attested permits in six ways, by the service and by a person, and the certificate named the attester each time. Its text had called that word the owner's declaration.
The command's example gave a Pod's UID for a container's exit code. A Pod keeps its UID when that container restarts, and the cluster also marks a holder that still checks, so the manual now asks for the end of the whole Pod.

**Tests.** `TestAnAttestedExitStartsTheDeclaredTime`, and the case `killed and restarted` of both clients' suite.

## A host name that moves

A StatefulSet's Pod keeps its host name on another machine, and its volume may get the same device number there, while the old process still runs. This was reasoned, and not reproduced.
`ROOTFENCE_MACHINE` adds the machine to the lock's name in Go, Python and TypeScript. That alone would leave the default unsafe, so a Pod without it uses the kernel's boot id.

# Nodes that are started before `bootstrap` get advice that goes in a circle

**Found by** a tester of the operator's tools. A new service's nodes were all started first. `/readyz` says to bootstrap them, `bootstrap` says to just start them, and the service never starts.
By the tester's account, restarting `dev` after `service add` does the same.

**Cause.** `serve` creates an empty store, and `bootstrap` takes any store for a bootstrapped one.

**Open.** No fix was tried. `bootstrap` could take a store that has never had a member or an entry, but it would have to read the node's log too:
a replica that waits for its first snapshot has an empty store as well, and bootstrapping most of such a group would make it forget its history.
If the group has never run, stop its nodes, empty their data directories, and bootstrap them. test/cases/operator/serve-before-bootstrap.py shows it.

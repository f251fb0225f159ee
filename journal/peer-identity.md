# A node's identity limits what it can say

**Problem.** Every node believed every other. A sink with an edited `state.json` gave an authority node an API key. Going through each frame found more of
the kind: any node could send `Cut` or `Deliver`, answer with another partition's leaf, write any audit event, answer `status` under another's name, send Raft
messages to any group, or claim to lead the control group and so be sent an operator's key.

The question was how a node knows what another is.

| option | why not alone |
|---|---|
| membership in the map | a spare node has none, a leader that is moving out has lost it, and a wiped node's first map lacks every node added since |
| roles in the certificate | those of the first release have none, and a role does not say which of a service's groups |
| a signature on the control state | sinks hold no key to check it with, and it covers one message of many |

**Chosen:** requests need a role from the map *or* the certificate. Raft's frames and claims to lead need the map to list the node as a present or former member.
An old map lists no former members, so a replica also hears nodes that its log or its members' answers name. Only this was built.

Polls stay open to all, since a replica that has been moved out needs the answers to delete itself. So do gauges and the audit log, since every node serves
the Cluster API. Closing the log would mean passing the caller's key to every group's leader, sinks among them, which is the larger leak.

**The wiped node.** Once every node that it first knew is replaced, it has no address to ask or to answer. Keeping the newest map beside the configuration
fails when that directory is read-only, or is restored with the machine. So the control group's leader sends the state to each node that is silent,
and the wiped node believes the role in its certificate.

**Retiring keys.** `retire` only rewrote files, so it did nothing until each node restarted. A line in `status` would have left the leak. The map now carries the
oldest token key and the retired CAs, and the command fails unless every node confirms. A node that is cut off
would never learn it, so a key older than the active one is honoured only under the lease that API keys have. Reading `keys.json` again would still wait for someone to copy it.

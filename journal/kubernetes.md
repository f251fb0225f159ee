# Running on Kubernetes

A default StatefulSet never became ready, an init container could not tell a first start from a lost volume, and a rescheduled proxy held revokes. The options below were reasoned about, and only the chosen ones were built.

## Bootstrapping once

| option | why not |
|---|---|
| A Helm hook, or `.Release.IsInstall` | Both recur at a reinstall, and at every sync of a tool that only renders the chart |
| Bootstrap if no peer has data | That is also true after every volume is lost |
| A mark that says "done" | Losing the mark allows a second bootstrap |

We chose tickets, whose loss forbids a bootstrap. Only the process that has just drawn the keys issues them, before it stores the keys.
A node makes its first state, spends its ticket, and waits until all are spent. Without that wait, a node that had never started would keep a ticket while the others served.

## The keys

The nodes' names resolve only inside Kubernetes, so commands that edit the directory have to run there. A directory on a volume would be lost with the volumes.
So it lives in a Secret, and the keeper has a working copy in memory. Every existing command then works unchanged. The keeper saves twice a second, and a machine that dies in between leaves an old copy, which `rotate reclaim` mends.

## Attesting

A finalizer would keep a Pod's last state for the attester, but no Pod could be replaced while the attester was down, and an uninstall would hang. Two attesters watch instead, and a missed exit only leaves a permit open.

The phase `Failed` with every container terminated is not enough. The controller manager sets that phase for a lost machine's Pods, whose container may have been about to restart. So `managedFields` must name the kubelet as the phase's writer.

## A Pod that was never scheduled

The chart's test passed eight times, and then failed on two cores, because a sink's Pod reached no machine. We installed the chart again and again on the control plane alone, on two cores of a crowded machine.

| the claims' class binds | installs | with a Pod unscheduled after 25 s |
|---|--:|--:|
| at once, as in that test | 51 | 1 |
| when the Pod is scheduled | 49 | 0 |

That Pod's claim was bound, and the scheduler still gave "unbound immediate PersistentVolumeClaims" as its reason. So few failures prove little, and the explanation comes from reading Kubernetes 1.34.3.
One handler of a claim's change updates the scheduler's cache, and another queues the Pod again, in no fixed order. If the Pod is tried first, it is refused, and waits for another event or for a sweep after five minutes.
With `WaitForFirstConsumer` the scheduler starts the binding itself. The chart already asked for such a class, so the test now has one, with volumes that are tied to zones. No limit of the test changed.
The chart does not refuse other classes, since it would need rights outside its namespace to read them, and they suit storage that spans zones.

Two tries led nowhere:

- A first loop scheduled 783 Pods and found none stuck. It kept adding volumes, and each new volume makes the scheduler try the waiting Pods again.
- We guessed that a Pod could be replaced while its old claim was still being deleted, and then have none. We held a claim with a finalizer. The controller created no Pod meanwhile and kept trying, so the chart needs nothing for that.

## What we had missed

- A lock file's name includes the host name and the device, so that a copy proves nothing. A Pod keeps its host name on another machine, and its volume may get the same device number there, while the old process still runs. `ROOTFENCE_MACHINE` now adds the machine's name.
- With a read-only root, a proxy had nowhere to store large bodies. `status` said so in the test's first run, and the chart now mounts `/tmp`.

client-go would have added dozens of modules for five kinds of request, so the program uses `net/http`. The image is packed by go-containerregistry, in a module of its own.

# A tool that ran, and the processes that it leaves

A trial of 0.3.0 found three wrong results at the MCP gateway. A tool wrote twice and then threw, and the certificate said "0 effects, 2 refused".
21 helpers of stdio servers still wrote 20 s after their roots' acknowledgements. And 64 revoked roots, with one error each, kept every live root from getting a process.

## `isError`

The official SDKs turn any exception into a result with `isError`, so it says nothing about what the tool did first.

| outcome | against |
|---|---|
| `refused`, as before | The certificate leaves out effects that happened |
| open | Tools fail all day, so nearly every revoke would wait for a person |
| `unknown` | Nearly every carrier would be indeterminate, although the tool has finished |
| **`committed`, with a note** | It counts a call that did nothing, which errs on the safe side |

The note is the row's external reference, so no stored format changed. A task that is `failed` and has such a result now ends in the same way.
[We had kept those open](mcp-proof-and-eviction.md#what-closes-a-permit), but protocol 2025-11-25 makes every tool's error a failed task.

## Helpers

The gateway signalled the server's process group only if the server did not end by itself. Most do end, when their input closes.

| option | against |
|---|---|
| kill the group after every exit | `setsid`, Node's `detached` and Python's `start_new_session` all leave the group |
| find processes by a mark in their environment | A helper that clears its environment escapes, and nothing runs once the gateway has been killed |
| make the gateway adopt orphans | It cannot tell which root an orphan is from, and a library must not reap its program's children |
| a cgroup for each server | It needs rights that a container seldom has |
| **a supervisor for each server, which adopts its orphans** | One more process, with 2 MB of its own |

The supervisor is the gateway's own program, entered through an `init` function so that a program that embeds the gateway needs no change.
It also reaps, so a gateway that is process 1 leaves no zombies. A pipe tells it when the gateway has died, and whether a call was under way.

We first gave the server 5 s after the gateway's death. That would cut a running tool short, and for no gain: its open permit holds the revoke anyway.

## Helpers and the acknowledgement

Killing was not enough. The gateway asked about a root every 200 ms, and killed 250 ms after SIGTERM.
In five trials on a busy machine, a helper that ignored SIGTERM last wrote 48 to 228 ms after the acknowledgement. Only an open permit holds a revoke.

| option | against |
|---|---|
| a permit for the whole life of every process | A gateway's crash leaves every root's revoke waiting for a person, and every root gets a row for nothing |
| leave the call's own permit open, like a task's | A call that asks for input must free its key, and could not. The agent gets no receipt |
| kill the helpers after each call | A browser or a language server is meant to outlive its call |
| **a permit of its own, only while there are helpers** | Each carrier's last call reads a few files of `/proc` |

That permit, a *hold*, opens before the call's own ends. If it is refused, the process is killed first. A task is covered in the same way when it ends.
The process is killed only once its other calls and tasks are over, or their outcomes would be lost.

The server's own processes are those that shared its input at the handshake, such as `npx` and its child. All others are helpers.
We first counted every process of that moment as the server, which would have missed a worker that starts with it.

A holder's check does not say that its root is suspended. So the list of permits now does, and the gateway's resolver passes that to the hold.

A shared process cannot be killed for one root, and a hold on its lasting helper would never end. So that option has no holds.
What the server itself does after its answer, or has a daemon such as Docker do, is still beyond the gateway.

## Which process makes room

A process was kept for as long as its root had an open permit, in case a task ran in it. An error leaves a permit open for good.
A process is now kept only for a call under way, or a live root's task that the server has not called failed or cancelled.
The others make room in this order: idle, then in doubt after an error, and last a revoked root's task, whose outcome is lost with it.

## A lost `ping`

After a timeout the gateway pings, to learn that the server has read the call. It sent one ping and waited with no limit.
It now repeats the ping at doubling intervals, and kills a server that has answered nothing for another timeout.

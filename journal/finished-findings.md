# A resolver that declares its findings finished need not wait for a dead proxy

## The problem

When one of two edges was killed, the revokes that met its permits waited 6.1 s, although the service had a resolver. The others took 20 ms.
A void already ended a permit at once. But `committed` counted only once the holder had been silent for 6 s, because [resolvers written for the first release](proxy-passes-exactly.md) find a request at its first write, and the holder may still be reading the answer.

## Options

| option | result |
|---|---|
| Take a lost connection for a dead holder | It proves nothing. An edge that is cut off from the nodes goes on reading its answers |
| Shorten the 6 s | The same wait guards a person's `failed`, and a live holder can be silent for 5 s during a failover |
| Believe every `committed` | An older resolver would let a write follow an acknowledgement |
| An operator's declaration, beside `final-status` | Declarations belong to an upstream, so it would outlive `service set --resolver`, and a rollback of the resolver's code |
| **The resolver declares it in each answer, with `"finished": true`** | Chosen. The statement comes from the code that it is about, and needs no cluster version |

Even such a finding waits until the holder has been silent for 0.7 s. That is not for safety. A fence makes the resolver ask about every open permit, and a finding that overtook a healthy holder's settlement would leave replays without the real answer.
A holder's first check comes 0.3 to 0.6 s after its admission, so the first choice of 0.4 s [was too short](bugs/proxy/finding-overtakes-healthy-answer.md). The figures below were measured with 0.4 s.

## Measured

`TestNothingPassesAFailingEdgeAfterAnAcknowledgement` has 16 agents send through one edge, which is then killed, paused or cut off. It ran on a crowded, shared machine.

| | the revokes, in ms |
|---|---|
| without the declaration | 6,278; 12; 10 |
| with it | 416; 413; 414; 10; 412; 412; 413; 413; 8 |

The quick ones met no request that had reached the upstream. `TestOnlyAFinishedFindingEndsALiveHoldersPermit` tests the rule itself.

# A suspension is listed as acknowledged while a request without a token is under way

Status: fixed.

**Found by** a tester of the proxy. `suspend --service` exited 3, since a request without a token was under way. `ListServiceSuspensions` then said `acknowledged`, and the request landed afterwards. docs/lifecycle.md says that the list and the console show the command's states, and that `acknowledged` means that nothing can commit.

**Cause.** Only `SuspendServices` waited for such requests. The list took its state from the partitions' permits alone.

Release 0.6.0 has it too, since it waited for no such request. That the command and the list disagree for so long is new.

**Fix.** The list asks the nodes once, and says `draining`, with the step `unfenced`, while such a request is under way or a silent node could still let one pass.

**Cost.** While a service that was ever observed is suspended, each list asks every node, and takes a second if one is silent.

**Test.** [The case](../../../test/cases/proxy/listed-suspension-ignores-unfenced-call.py).

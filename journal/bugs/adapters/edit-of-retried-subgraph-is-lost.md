# A person's edit of a retried subgraph is ignored, and the uncorrected write is made

Status: open.

**Found by** a tester of the adapters, in Python and TypeScript. A subgraph failed once before any write, was retried, and waited for a person. The person took its config from `get_state(subgraphs=True)`, changed gin to tea, and resumed the thread. The edit raised no error, and the API got gin. The guide says that an edited node's differing writes are new effects.

**Cause.** The retry began anew in slot 1, but LangGraph shows and edits only slot 0, which holds the failed attempt. `Slots.find` resumes the owner's highest slot, although slot 0 now has the later checkpoint.

The SDKs of 0.6.0 and of 362edbf0 order tea.

**Test.** [The case](../../../test/cases/adapters/edit-of-retried-subgraph-is-lost.py).

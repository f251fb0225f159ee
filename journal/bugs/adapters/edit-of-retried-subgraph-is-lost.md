# A person's edit of a retried subgraph is ignored, and the uncorrected write is made

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A subgraph failed once before any write, was retried, and waited for a person. The person took its config from `get_state(subgraphs=True)`, changed gin to tea, and resumed the thread. The edit raised no error, and the API got gin. The guide says that an edited node's differing writes are new effects.

**Cause.** The retry began anew in slot 1, but LangGraph shows and edits only slot 0, which holds the failed attempt. `Slots.find` resumes the owner's highest slot, although slot 0 now has the later checkpoint.

The SDKs of 0.6.0 and of 362edbf0 order tea.

**Fix.** An owner resumes the slot with the latest checkpoint. Within one invocation it goes on from the slot that it last took.

The edit goes on from the failed attempt's state, where its tasks had other names than the retry's, so a write of the retry was made again. An edit shifts the steps, so a node's nth task now has the name of its nth task in the retry.

**Cost.** The choice goes by the order of checkpoints' ids, as LangGraph's own does. A subgraph that an edit has led back reads the histories of both slots at each resumption.

**Test.** [The case](../../../test/cases/adapters/edit-of-retried-subgraph-is-lost.py), and `edit-of-retried-subgraph-doubles-write.py`.

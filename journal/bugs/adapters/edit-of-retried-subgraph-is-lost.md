# A person's edit of a retried subgraph is ignored, and the uncorrected write is made

Status: fixed in part.

**Found by** a tester of the adapters, in Python and TypeScript. A subgraph failed once before any write, was retried, and waited for a person. The person took its config from `get_state(subgraphs=True)`, changed gin to tea, and resumed the thread. The edit raised no error, and the API got gin. The guide says that an edited node's differing writes are new effects.

**Cause.** The retry began anew in slot 1, but LangGraph shows and edits only slot 0, which holds the failed attempt. `Slots.find` resumes the owner's highest slot, although slot 0 now has the later checkpoint.

The SDKs of 0.6.0 and of 362edbf0 order tea.

**Fix.** An owner resumes the slot with the latest checkpoint. Within one invocation it goes on from the slot that it last took.

**Cost.** The choice goes by the order of checkpoints' ids, as LangGraph's own does.

**Open.** The edit goes on from the failed attempt's state, where its tasks have other names than the retry's had. So a write that the retry had already made is made again. No fix has been tried.

**Test.** [The case](../../../test/cases/adapters/edit-of-retried-subgraph-is-lost.py). `edit-of-retried-subgraph-doubles-write.py` shows what is open.

# A resumed subgraph repeats its finished writes if its delegate has another name

Status: fixed in part.

**Found by** a tester of the adapters, in Python and TypeScript. A node put a request's number in its delegate's name. The delegate's subgraph ordered tea in one node, and waited in the next. The resumption ordered tea again. In TypeScript the approved write was not made either. With 0.6.0 a node that had reached its checkpoint did not run again. The guide has since gained a rule that delegates keep their names, but a program that worked now repeats an effect with no error.

**Cause.** The delegate's name is a part of the slot's owner. An owner without a slot takes a free one, even in a resumption that leaves a waiting slot unclaimed.

The SDKs of 0.6.0 and of 362edbf0 order each item once.

**Why no rule serves.** When the delegate `b` arrives first and only `a` has a slot, either `a` was renamed, or `b` is its sibling and `a` comes next. The calls and the checkpoints are equal up to that moment, and the graph must begin or resume at once. The guide of 0.6.0 already tells users to give delegates names so that a resumption may reorder them. Giving `b` the slot, as 0.6.0 did, would hand it the state and the approval of `a`, drop its own writes, and repeat those of `a`. That is the worse bug, so the change was not undone.

**Fix.** So the adapter no longer guesses. A new delegate's subgraph does not begin while it would pass over a slot that may be its own: one that has not ended, or whose graph had the same nodes and input. Parallel delegates race, so it waits 10 s for that slot's owner. Then it gets `INVALID`, which says to keep the names, and the thread can still be resumed.

**Wrong guess.** The first version refused at once, which would have refused a fan-out whose new delegate wins the race. `new-delegate-overtakes-waiting-one.py` guards that.

**Cost.** A program that renames its delegates must change. A resumed node that leaves such a delegate out for good, and begins a new one, is refused too. A delegate's subgraph hashes its input, and its checkpoints gain an entry `__rootfence_signature_…`.

**Open.** A subgraph that has ended, and gets both another delegate and another input, looks just like the next item of a loop that skips what it has done. It begins anew. `renamed-delegate-with-other-input-begins-anew.py` shows that.

**Test.** [The case](../../../test/cases/adapters/renamed-delegate-restarts-subgraph.py).

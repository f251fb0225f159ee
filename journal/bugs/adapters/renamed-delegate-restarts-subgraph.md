# A resumed subgraph repeats its finished writes if its delegate has another name

Status: fixed, since [a resumption under another name is refused](../../a-subgraph-keeps-its-owner.md). The rest describes the time before that.

**Found by** a tester of the adapters, in Python and TypeScript. A node put a request's number in its delegate's name. The delegate's subgraph ordered tea in one node, and waited in the next. The resumption ordered tea again. In TypeScript the approved write was not made either. With 0.6.0 a node that had reached its checkpoint did not run again. The guide has since gained a rule that delegates keep their names, but a program that worked now repeats an effect with no error.

**Cause.** The delegate's name is a part of the slot's owner. An owner without a slot takes a free one, even in a resumption that leaves a waiting slot unclaimed.

The SDKs of 0.6.0 and of 362edbf0 order each item once.

**Why no rule serves.** When the delegate `b` arrives first and only `a` has a slot, either `a` was renamed, or `b` is its sibling and `a` comes next. The calls and the checkpoints are equal up to that moment, and the graph must begin or resume at once. The guide of 0.6.0 already tells users to give delegates names so that a resumption may reorder them. Giving `b` the slot, as 0.6.0 did, would hand it the state and the approval of `a`, drop its own writes, and repeat those of `a`. That is the worse bug, so the change was not undone.

**Failed attempt.** A new delegate's subgraph did not begin while it would pass over a slot that might be its own: one that had not ended, or whose graph had the same nodes and input.
The first version gave `INVALID` at once, which would have refused a fan-out whose new delegate wins the race. `new-delegate-overtakes-waiting-one.py` guards that.
The second waited 10 s for the slot's owner, which is a guess by the clock. It refused [the sibling of a slow delegate](slow-delegate-gets-sibling-refused.md), and [a delegate that is named after a job's attempt](attempts-delegate-is-refused.md), as the guide advises. It also missed a subgraph that had ended and got another input.
Programs that followed the guides failed, and the case had been changed to accept the refusal. So the refusal was undone, and the case has its first form again.

A refusal at the end of the node, once the waiting slot is known to be unclaimed, would come after the repeated write. It would also fail a node that rightly skips a delegate in its resumption.

**Test.** [The case](../../../test/cases/adapters/renamed-delegate-restarts-subgraph.py).

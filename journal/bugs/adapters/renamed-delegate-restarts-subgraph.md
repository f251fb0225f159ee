# A resumed subgraph repeats its finished writes if its delegate has another name

Status: open.

**Found by** a tester of the adapters, in Python and TypeScript. A node put a request's number in its delegate's name. The delegate's subgraph ordered tea in one node, and waited in the next. The resumption ordered tea again. In TypeScript the approved write was not made either. With 0.6.0 a node that had reached its checkpoint did not run again. The guide has since gained a rule that delegates keep their names, but a program that worked now repeats an effect with no error.

**Cause.** The delegate's name is a part of the slot's owner. An owner without a slot takes a free one, even in a resumption that leaves a waiting slot unclaimed.

The SDKs of 0.6.0 and of 362edbf0 order each item once.

**Test.** [The case](../../../test/cases/adapters/renamed-delegate-restarts-subgraph.py).

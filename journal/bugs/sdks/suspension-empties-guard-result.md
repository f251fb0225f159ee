# After a suspension, a guard returned an empty result

Status: fixed.

Found by a tester of the clients. A root was suspended and resumed during a call with no effects. The agent got a `read` with no error and no result.

**Cause.** The suspension ends such a permit with a row that has no result, and the guard returned that row. A call with no effects that got a 500 was emptied the same way.

**Fix.** If the row is a read with no result, each guard gives its caller the upstream's own answer. **Cost.** None.

**Test.** "a call with no effects keeps its answer when a suspension has ended its permit", in sdk/vectors/guard.json.

# A failed write gets a new key if its delegate is tried again

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

Found by a tester of the clients. The API acted and answered 502, and then got the order again.

**Cause.** Each use of a delegate's name is another carrier, and a key belongs to its carrier.

**Fix.** A delegate that ends leaves the keys of its unsettled writes to the later delegates of its name. An equal request there goes out under its own carrier with that key, so the API gets the first `Idempotency-Key` again.

**Cost.** An API that stores a failure under its key gives that failure to the next delegate too.

**At that time:** The writes that the failed delegate had settled are made again, and so is a failed one at a service that goes only by the carrier's key. Giving a failed delegate's number back was considered and not built. A loop that goes on to its next item looks the same as a retry, and that item would get the failed one's answers, or its stop. `retried-delegate-repeats-settled-write.py` shows what is open.

**Test.** `test/cases/adapters/retried-delegate-doubles-write.py`.

# A TypeScript child started with what its arguments held later

Status: fixed.

A tester of the Temporal interceptors started three children with one buffer. All three got its last content, with no fault or revoke.

**Cause.** The interceptor called the SDK only once the child's carrier was spawned, so the start was encoded a step later.

**Fix.** The SDK encodes the start during the call. The fence holds that command back until the carrier is there, and then changes only its header.

**Cost.** None. **Test.** The scenario `arguments`, in test/integration/temporal.

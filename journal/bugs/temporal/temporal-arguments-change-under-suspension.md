# After a suspension, activities started again with other arguments

Status: fixed.

A tester of the Temporal interceptors passed one buffer to three activities, as correct Temporal code may. After a suspension and a resume, all three had its last content, so one person was paid three times.

**Cause.** The interceptor kept the caller's live arguments, and had them encoded again for the repeat.

**Fix.** A repeat sends the bytes of the first attempt. [The fix for the order of results](temporal-timer-beats-finished-activity.md) gives the fence those bytes.

Go never encodes a local activity's arguments. It passes them by reference, also to its own retries, so they must not change until the activity ends. A copy would break those that are handles.
A TypeScript call that was made before the upgrade keeps the old behaviour, since its timing must replay.

**Cost.** None. **Test.** The scenario `arguments`, in test/integration/temporal.

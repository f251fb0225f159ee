# The independent check excused too much of a partial stop

Status: fixed.

**Found by** a second reader of the check's rules for partial stops, who planted lies in a made-up history. No real history showed one.

**Cause.** The check took `stop.rest` as a reason to skip the carriers that a certificate lacks, and put nothing in the place of the rules that it skipped. So a missed descendant could spawn or be rebound after the stop had ended, and a root's certificate could hide any carrier by saying `rest`.

**Fix.** The rules now follow [the promise of a stop](../../../docs/promises.md) and [its certificate](../../../docs/certificate.md#the-certificate-of-a-stop):

- Only a carrier's stop may have `rest`, and it excuses only that carrier's descendants.
- Once the stop has ended, no missed descendant is born under its root or rebound to it. One may be rebound to another root only while some root may still hold it.
- The cut that has the rest was not over before the stop began, and is not seen pending after the stop has ended.

Two of the reader's histories are true, and still pass. In each, the other cut's end is only *seen* later than the partial stop's. With an answer between the two that shows it pending, each is a violation.

**Limit.** The check's clusters have no carrier that 0.6.0 rebound, so only made-up histories have reached these rules.

**Tests.** `TestPlantedViolationsOfPartialStopsAreFound`, seven of whose plants passed the old rules, and `TestTrueHistoriesWithAPartialStopPass`.

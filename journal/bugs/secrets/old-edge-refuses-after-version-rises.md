# An edge of release 0.6.0 refused every agent once the nodes were upgraded

Status: fixed.

**Found by** a tester of the proxy's fixes. The credential file had an unmarked header.

**Cause.** Such headers are recorded from cluster version 7. We wrongly took that version to mean that no proxy of 0.6.0 runs, but only nodes hold it back. An old edge never offers those fingerprints, so it seemed to lack a secret.

**Fix.** The record notes which fingerprints are of such headers. They count as missing only for a caller that says that it offers them.

**Cost.** The record has one more field from version 7. An old edge guards those headers only as 0.6.0 did.

**Test.** A case, which went when the program stopped running beside those below version 7, and `TestAHeaderInDoubtIsMissingOnlyForACallerThatOffersSuchHeaders`.

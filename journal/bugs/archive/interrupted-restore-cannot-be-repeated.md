# A restore whose copy of the archive was interrupted could not be run again

Status: fixed.

**Found by** a tester of object stores. The new bucket's connections broke for 5 s. The repeated command said that the new archive had a cluster's history already.

**Cause.** `copyArchive` took its own partial copy for another cluster's history.

**Fix.** A copy first writes `copy.json`, with a digest of the source's place, cluster and generation. A repeat goes on if that matches and nobody has claimed the place.

**Rejected.** An equal `generation.json` is no proof, since the place may be a backup with other or damaged objects.

**Test.** test/cases/outside/interrupted-restore-cannot-be-repeated.py.

# A rotation during an upgrade wrote keys that old nodes could not read

Status: fixed.

Found by a tester of the operator's tools. At version 3, `rotate signing add` wrote a field that 0.3.0 refuses, so a node did not come back from its restart.

**Fix.** Signing keys rotate only from cluster version 4 on. **Cost.** A cluster of 0.3.0 must finish its upgrade first, or rotate with its own program.

**Test.** `TestAClusterThatIsHeldBackRefusesNewRulesAndArchivesItsMap`.

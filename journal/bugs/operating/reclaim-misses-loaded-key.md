# `rotate reclaim` gave up a key that sinks had loaded

Status: fixed.

**Found by** a tester of the operator's tools. `service add --shared` was interrupted, reclaimed in a backup, and run again. Sinks then signed nine final certificates with a key that no trust file had.

**Cause.** A node reported the fingerprints that it had started with, and the later checks went by the service's name alone.

**Fix.** `rotate reclaim` is refused while a node has loaded a service that the directory lacks, which nodes of 0.6.0 report too. A node reports and notes the fingerprints of what it loads, and loads nothing from a file that lacks keys that it runs with. A shared service enters the map only if each member has the registered keys.

**Test.** test/cases/operator/reclaim-misses-loaded-key.py and `TestAPlanThatLacksAServiceOfItsOwnNodeIsRefused`.

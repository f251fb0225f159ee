# The scrubber stopped a group whose three stores had decayed

Status: fixed.

**Found by** a tester of disks, who changed one byte that no call needed in each replica's store.

**Cause.** The first node to find its damage set its store aside, since the others were ready. The leader met its own damage while sending a snapshot, and set its store aside too. So did the third.

**Fix.** The node first has the other members read their stores through, and keeps its own until one of them has found no damage. `status` shows the damage meanwhile.
Asking only for damage that is known would not do, since their scrubbers may be an hour apart. A member that runs 0.6.0 cannot be asked, and is trusted as before.

**Cost.** Each member reads that store once at full speed before a repair. While none is sound, that reading takes up to a twentieth of the time.

**Test.** test/cases/disks/three-decays-stop-group.py.

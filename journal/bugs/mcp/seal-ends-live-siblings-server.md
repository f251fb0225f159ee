# A seal ended a live sibling's server

Status: fixed in part.

Found by a tester of the authority. A carrier started a helper and finished. When a seal took it, the gateway killed the root's process, and a live sibling lost its state.

**Cause.** A sink fences a seal's permits as it does a stop's, and the gateway could not tell the two apart.

**Fix.** The gateway asks the authority, whose leader notes the seals that were pending when it last refused a request for want of room. Until then the seal waits, and nothing is killed.
Later seals go ahead, so one waiting seal does not fill a root.

**Cost.** Such a seal stays pending, and is reported as stuck in time. A full root's spawn gets `OVERLOADED` until the kill. If the authority is away, a kill comes up to 2 s later, also for a seal.

**Still open.** Once the root is full, or 1,024 permits of one gateway wait so, the process is killed. The seal must then wait without end, end the helper, or call a carrier settled whose helper still acts.
To kill only the helper proves nothing, since the server may start it again. To pass the permit to a sibling was designed and dropped: the helper would outlast the seal's certificate, and the stop of its carrier's parent.

**Test.** test/cases/authority/seal-ends-live-siblings-server.py. What is open has full-roots-seal-ends-siblings-server.py.

# A node needs more memory to start than to serve

Found by a tester of disks and memory. Under a limit of 128 MiB, a node peaked at 120 MiB under load, and at 343 at its next start.

**Cause.** `openWriter` keeps every record of every segment, spare ones too, until each replica has read its checkpoint. Each record points into its whole segment.

**Open.** No fix was tried. The start could read the stores' checkpoints first, and copy only the entries after them.
test/cases/disks/start-exceeds-memory-limit.py shows it.

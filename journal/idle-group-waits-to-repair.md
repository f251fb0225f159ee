# An idle group repairs a loss in the store only once every group answers

**Found by** reading the archive's code. test/cases/archive/idle-group-waits-to-repair.py shows it: an idle partition restarts while another service is down, and the store has lost its first batch.
The partition still has all that was in it, and uploads it again only once that service is back.

**Open, and not tried.** It is a wait, during which the archive cannot be restored whole.

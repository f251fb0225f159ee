# A restore that is killed after its claim cannot be finished or repeated

Status: fixed.

**Found by** a tester of the operator's tools, who killed `init --restore-from` just before it wrote cluster.json.
The directory then has the nodes' files and no cluster.json, and the restore has not printed its time, its gaps or its commands. The same command is refused, and so is a restore into another directory.
The refusal says that another cluster took the archive over and should be used, or else to add `--older-point` "and lose the history after it". No history would be lost, but the operator cannot tell that.
docs/operating.md says that every command is safe to run again after an interruption (promise O10), and docs/archive.md says so of a restore's copy. The window is a few writes long.

**Cause.** `initCluster` in internal/cli/init.go writes the plan, claims the archive, and then writes cluster.json. A repeat does not see that the claim is that of the plan in its own directory.

Release 0.6.0 has it too.

**Fix.** A restore writes unfinished-restore.json once the nodes' files are whole, before any claim, and removes it after it has printed its report. A repeat that finds the file passes over the folders that hold nothing but its own claim.
It requires the same description, restore point and kind of restore, asks the old nodes again, and then makes the claims and writes cluster.json. Another directory is still refused after the claim, since the first has the cluster's keys.
`kubernetes keep` does not resume, because it writes the nodes' files a second time, and a saved plan lacks the inherited suspensions.

**Rejected.** Writing cluster.json before the claim would leave a directory that looks finished while the old nodes can still start.

**Cost.** One more small file is written during a restore.

**Tests.** [The case](../../../test/cases/archive/killed-restore-leaves-no-cluster-file.py) and [one that starts the cluster](../../../test/cases/archive/finished-restore-serves.py).

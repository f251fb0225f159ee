package main

// bulkMutants has the rules of mass revokes. Without one, a revoke never ends or never gets its certificate.
var bulkMutants = []mutant{
	{"bulk-never-asks-unconfirmed", []edit{
		{shard + "bulkleaves.go", "!w.revoke.confirmedAt(l.partition) {", "false {"},
	}},
	{"bulk-stays-held", []edit{{shard + "revokestate.go", "v.pace == held && drained {", "false {"}}},
	{"bulk-forgets-inherited", []edit{{shard + "revoke.go", "r.queueForLot(v)", "v.pace = held"}}},
	{"bulk-forgets-deferred", []edit{
		{shard + "bulkleaves.go", "v.pace == queued && v.state != final {", "false {"},
	}},
}

package main

const farewell = "internal/replica/farewell.go"

// farewellMutants has the rules of model/farewell.pml.
var farewellMutants = []mutant{
	{"FAREWELL_UNSPENT", []edit{{"internal/replica/runs.go", "if !p.isStopping() {", "if false {"}}},
	{"FAREWELL_ANY_WITNESS", []edit{
		{farewell, "!slices.ContainsFunc(f.witnesses, lacks)", "(true || lacks(0))"},
	}},
	{"FAREWELL_ANY_DISK", []edit{{farewell, "f.term == r.term && f.last == r.log.last() && ", ""}}},
	{"FAREWELL_THEN_VOTES", []edit{
		{farewell, "\tr.generation++\n\tr.changeLeader(raft.StateFollower, 0)\n\tr.raft = nil\n", "\t_ = raft.None\n"},
	}},
	{"FAREWELL_UNDER_FLOOR", []edit{{farewell, "rule.underFloor(r.log.last()) || ", ""}}},
	{"FAREWELL_ACROSS_MOVE", []edit{{"internal/replica/restart.go", "r.farewellOf(p)", "p.left"}}},
	{"VOUCH_PASSES_FAREWELL", []edit{{"internal/replica/vouch.go", "\treturn running\n", "\treturn nil\n"}}},
	{"NO_FAREWELL", []edit{{farewell, "\t\trule.stopFor(up)\n", ""}}},
}

package main

// stepMutants has the rules of steps, which no model covers.
var stepMutants = []mutant{
	{"steps-stay-behind", []edit{{shard + "steps.go", "	steps, ended, elsewhere := r.stepsLacking(parent, root)\n",
		"	steps, ended, elsewhere := r.stepsLacking(parent, root)\n	steps, elsewhere = nil, nil\n"}}},
	{"step-is-named-without-its-roots", []edit{
		{shard + "spawn.go", "fillGaps(found.carriers, enrolled.Carriers)", "nil"},
	}},
	{"step-ends-at-the-cut", []edit{{shard + "births.go", "if e.IsStep() && (", "if false && ("}}},
	{"step-is-rebound-alone", []edit{{shard + "steps.go", "!m.isLiveStep(carrier) || ", "true || "}}},
}

package main

const keepsake = "internal/replica/keepsake.go"

// keepsakeMutants has rules of model/keepsake.pml.
var keepsakeMutants = []mutant{
	{"KEEPSAKE_ANY_DISK", []edit{{keepsake, "r.term < k.term || !r.log.has(k.last) || ", ""}}},
	{"KEEPSAKE_ANY_RUN", []edit{{keepsake, "{run: run, ", "{run: 1, "}}},
	{"KEEPSAKE_UNDER_FLOOR", []edit{{keepsake, "r.restart.underFloor(r.log.last()) || ", ""}}},
}

package main

const pass = "internal/replica/pass.go"

// passMutants has rules of a pass. The scripts of package replica hold the others of model/pass.pml.
var passMutants = []mutant{
	{"NO_PASS", []edit{{restart, "\trule.askForPass()\n", ""}}},
	{"PASS_WITHOUT_A_WITNESS", []edit{{pass, "2*answered > len(p.voters)", "answered > 0"}}},
}

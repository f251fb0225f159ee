package main

// declaredMutants has the rules of model/reads.pml, and that of model/permit.pml about another upstream.
var declaredMutants = []mutant{
	{"READ_HOLDS_FENCE", []edit{{sink + "fence.go", "m.fileReads(root, item.Only)", ""}}},
	{"read-holds-suspension", []edit{{sink + "suspend.go", "m.fileReads(ident.Root(s.Root), nil)", ""}}},
	{"FENCE_FILES_EVERY_PERMIT", []edit{{sink + "noeffects.go", "if p.hasNoEffects() {", "if true {"}}},
	{"read-without-its-row", []edit{{sink + "noeffects.go", "m.ledger.Root(root).Append(&row)", ""}}},
	{"UNANSWERED_READ_KEEPS_KEY", []edit{{sink + "noeffects.go", "row.Key = attemptKey(row.Key, row.Attempt)", ""}}},
	{"unused-read-is-an-answer", []edit{{sink + "noeffects.go", "m.result.Row.Outcome = ident.Failed", ""}}},
	{"ANY_UPSTREAMS_WORD", []edit{
		{"internal/wire/declared/upstreams.go", "place == d.Upstream {", "true {"},
	}},
}

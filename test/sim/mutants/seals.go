package main

// sealMutants has the rules by which ended carriers leave their root.
var sealMutants = []mutant{
	{"seal-unfinished", []edit{{shard + "seal.go", "return hasEnded && ", "return (hasEnded || true) && "}}},
	{"seal-above-live", []edit{{shard + "seal.go", "stays[above] || stays[place]", "false"}}},
	{"seal-in-doubt", []edit{{shard + "seal.go", " && len(doubts[c]) == 0", ""}}},
	{"seal-under-pending-stop", []edit{{shard + "seal.go", "if len(awaited) > 0 {", "if false {"}}},
	{"seal-forgets-name", []edit{{shard + "births.go", "if record.Sealed == nil {", "if true {"}}},
	{"seal-forgets-fence", []edit{{sink + "fence.go", " || root.GetSealed().Has(carrier)", ""}}},
}

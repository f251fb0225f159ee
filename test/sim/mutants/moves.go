package main

// moveMutants has rules of model/move.pml.
var moveMutants = []mutant{
	{"STAMP_IS_FRESH", []edit{{sink + "moved.go", " || covers(moved.Stamps, key))", ")"}}},
	{"FINGERPRINT_IS_IGNORED", []edit{{sink + "moved.go", "len(matches) > 0 || ", ""}}},
	{"STOP_SKIPS_MOVED_ROWS", []edit{{sink + "stopsums.go", "sum.rows.Add(row)", ""}}},
}

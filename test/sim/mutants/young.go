package main

// youngMutants has the rules of young permits and young rows, which no model covers.
var youngMutants = []mutant{
	{"fence-misses-young-permits", []edit{
		{sink + "youngpermits.go", "ps.promoteWhere(rootColumn, uint32(hashRoot(root)))", ""},
	}},
	{"key-misses-young-permit", []edit{{sink + "permitindex.go", "if ps.young.count > 0 {", "if false {"}}},
	{"twin-misses-young-permit", []edit{{sink + "twins.go", "ps.promoteWhere(twinColumn, twinInColumn(hash))", ""}}},
	{"list-misses-young-permits", []edit{{sink + "permitorder.go", "ps.promoteUntil(isLast)", ""}}},
	{"checkpoint-loses-young-permits", []edit{
		{sink + "permitorder.go", "	ps.promoteUntil(func(int64) bool { return false })\n", ""},
	}},
	{"young-permit-changes-root", []edit{{sink + "youngpermits.go", "root != admit.Carrier.Birth || ", ""}}},
	{"settle-each-forgets-root", []edit{{sink + "settleeach.go", "root = m.result.Root", ""}}},
	{"start-forgets-young-rows", []edit{{"internal/core/ledger/ledger.go", "l.loadYoung()", "l.meta.copies = 0"}}},
}

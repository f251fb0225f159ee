package main

const marker = "internal/replica/wal/mark.go"

// twinMutants has rules of model/twin.pml.
var twinMutants = []mutant{
	{"TWIN_UNUSED", []edit{{marker, "random, m.newestTwin, visit", "random, twin{}, visit"}}},
	{"TWIN_UNSYNCED", []edit{{"internal/replica/disk/disk.go", "return first.File.Sync()", "return nil"}}},
	{"TWIN_ONE_SLOT", []edit{{marker, "1 + l.sequence%2", "1"}}},
}

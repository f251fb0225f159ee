package main

const archive = "internal/core/archive/"

// archiveMutants has the rules of model/archive.pml, and the others of the archive and of a restore.
var archiveMutants = []mutant{
	{"NO_READ_BACK", []edit{
		{archive + "pack.go", "return PutChecked(f.Store, f.packName(pack), p.data)",
			"return f.Store.Put(f.packName(pack), p.data)"},
	}},
	{"NO_DIGEST", []edit{
		{archive + "pack.go", "if !bytes.Equal(digestOf(item), at.Digest) {", "if false {"},
	}},
	{"GUESS_ON_FAILURE", []edit{{sink + "fetch.go", "answerNow(&w, inArchive)", "answerNow(&w, revoked)"}}},
	{"DROP_WITHOUT_TOMBSTONE", []edit{{sink + "archived.go", "FenceIndex: 1, Archived: true", "Archived: true"}}},
	{"DROP_HELD", []edit{{sink + "archivist.go", "if a.allEnded(a.othersOf(p)) {", "if true {"}}},
	{"SHARD_DROPS_HELD", []edit{{shardArchive + "archivist.go", "return len(h.Holders) > 0 })", "return false })"}}},
	{"DROP_AMENDABLE", []edit{
		{shardArchive + "archivist.go", "len(revisions.AmendmentRequests(detail)) > 0", "false"},
	}},
	{"TOMBSTONE_FORGETS_GRANTS", []edit{{sink + "archived.go", "if a.HasGrants {", "if false {"}}},
	{"LEAF_WITHOUT_ROWS", []edit{{sink + "deliver.go", "if r.isArchived(root) || ", "if "}}},
	{"SPAWN_BY_TOMBSTONE", []edit{
		{shardArchive + "mover.go", "record.RecalledManifest = pb.Residence_RESIDENCE_RECALLED, epoch.Manifest",
			"record.RecalledManifest = pb.Residence_RESIDENCE_RECALLED, nil"},
	}},
	{"RELEASE_NEEDS_ARCHIVE", []edit{
		{shard + "release.go", "cmp.Or(recorded, r.releaseOfEnded(carrier))", "recorded"},
	}},
	{"ANSWERS_ARE_ARCHIVED", []edit{
		{"internal/core/ledger/archived.go", "public.Result = row.ExportedResult()", ""},
	}},
	{"NO_START_CHECK", []edit{
		{archive + "rollback.go", "err = cmp.Or(err, w.compare(found))", "err, _ = cmp.Or(err), found"},
	}},
	{"SILENCE_CLEARS", []edit{
		{archive + "rollback.go", "err = cmp.Or(err, w.compare(found))", "err = cmp.Or(w.compare(found))"},
	}},
	{"SUSPECT_SEALS", []edit{
		{archive + "worker.go", "wake = min(wake, w.run(&w.check,",
			"wake = min(wake, w.runTasks(now), w.run(&w.check,"},
	}},
	{"CLEARED_SEALS_AT_ONCE", []edit{{archive + "rollback.go", "w.sealedAt = w.host.Leader.Now()", ""}}},
	{"IDLE_SEALS", []edit{{archive + "rollback.go", "w.host.Stream.touched || w.allAreCleared()", "true"}}},
	{"IDLE_SWEEPS", []edit{{archive + "sweep.go", "case w.census.restarted &&", "case false &&"}}},
	{"NO_CONTROL_CHECK", []edit{
		{archive + "controlrollback.go", "lacksChanges(state, newest.RestorePoint)", "false"},
	}},
	{"SUSPECT_CHANGES", []edit{{archive + "pointmaker.go", "needsCurrentKeys(request)", "false"}}},
	{"CHANGED_IS_IDLE", []edit{{archive + "rollback.go", "w.host.Stream.touched || ", ""}}},
	{"SUSPECT_CONFIRMS", []edit{{sink + "deliver.go", "Suspicion(); err != nil {", "Suspicion(); false {"}}},
	{"SUSPECT_RENEWS", []edit{
		{shard + "leader.go", "err != nil && !servedWhileSuspect(request)", "false"},
		{sink + "leader.go", "err != nil && !servedWhileSuspect(request)", "false"},
		{sink + "leader.go", "if r.leader.Suspect() {", "if false {"},
		suspectProgresses,
	}},
	{"SUSPECT_DELIVERS", []edit{
		{shard + "leader.go", "return min(wake, r.scheduler.Step(now),",
			"return min(wake, r.links.step(now), r.scheduler.Step(now),"},
		suspectProgresses,
	}},
	{"SUSPECT_ACKNOWLEDGES", []edit{
		{shard + "leader.go", "return min(wake, r.scheduler.Step(now),",
			"return min(wake, r.revoker.step(now), r.scheduler.Step(now),"},
		suspectProgresses,
	}},
	{"SUSPECT_CERTIFIES", []edit{
		{shard + "suspect.go", "*pb.Cut, ", "*pb.Cut, *pb.Inspect, "}, suspectProgresses,
	}},
	{"SUSPICION_STAYS", []edit{{"internal/replica/ready.go", "e.health&healthSuspect == 0", "false"}}},
	{"LAGGING_MEMBER_CLEARS", []edit{{"internal/replica/suspicion.go",
		"\t\tr.note(recovery.MajorityRestarted)\n", ""}}},
	{"ANY_FRAME_CLEARS", []edit{{"internal/replica/runs.go", "\tp.heard, p.heardAt,",
		"\tif e.health&healthSuspect == 0 {\n\t\tr.restart.clear()\n\t}\n\tp.heard, p.heardAt,"}}},
	{"CLEARED_BEFORE_CATCHING_UP", []edit{{"internal/replica/suspicion.go",
		"r.log.at(r.commit).term == r.term && !r.restart.underFloor(r.log.last())", "true"}}},
	{"SHIP_OVER_OTHER_HISTORY", []edit{
		{archive + "batch.go", "err == nil && there.Info.TimeMs != s.info.TimeMs", "false"},
	}},
	{"DAMAGE_STOPS_A_NODE", []edit{
		{archive + "batch.go", "err == nil && there.Info.TimeMs !=", "there != nil && there.Info.TimeMs !="},
	}},
	{"SWEEP_SKIPS_UNSAVED", []edit{
		{archive + "sweep.go", "SweptFrom: w.sweeper.from,", "SweptFrom: s.Open(),"},
	}},
	{"KNOWN_UNTIL_THE_SEAL", []edit{
		{archive + "stream.go", "KnownUntilMs: s.knownAt(s.state.TimeMs)", "KnownUntilMs: s.state.TimeMs"},
	}},
	{"PARTITIONS_FIRST", []edit{{archive + "pointmaker.go",
		"ask(topology.KindAuthority, func() {\n\t\task(topology.KindSink, func() {",
		"ask(topology.KindSink, func() {\n\t\task(topology.KindAuthority, func() {"}}},
	{"ENDS_INSIDE_ENTRY", []edit{{archive + "stream.go", "if s.version < topology.FourthVersion {", "if true {"}}},
	{"NO_FLUSH", []edit{
		{archive + "position.go", "want.Batch, w.seal.dueAt = s.Open(), 0", "want.Batch = w.uploaded"},
	}},
	{"NAMES_UNLOGGED_UPLOADS", []edit{
		{archive + "position.go", "shipped := w.host.Stream.state.Shipped", "shipped := w.uploaded"},
	}},
	{"SILENT_FALLBACK", []edit{{archive + "pointmaker.go", "older.Behind = true", ""}}},
	{"MAP_FIRST", []edit{
		{archive + "pointmaker.go", "	layout, err := topology.New(state.Map)",
			"	if m.last != nil && state.Map.Version > m.last.Map.Version+1 {\n" +
				"state = &pb.ControlState{Map: m.last.Map}\n}\nlayout, err := topology.New(state.Map)"},
	}},
	{"OLD_ROWS_STAY_BEHIND", []edit{{sink + "archived.go", "range e.Copies {", "range e.Copies[:0] {"}}},
	{"HOLE_GOES_UNNOTICED", []edit{{archive + "audit.go", "case IsLoss(err) && again:", "case false:"}}},
	{"KEY_CHANGES_ARE_DROPPED", []edit{
		{archive + "point.go", "follow(believed, p.KeyChanges)", "follow(believed, nil)"},
	}},
	{"POINT_LACKS_ADDED_KEYS", []edit{
		{archive + "position.go", "if key.Signer == SignerOf(w.host.Group) {", "if false {"},
	}},
	{"SNAPSHOT_HOLDS_NOTHING", []edit{
		{"internal/replica/checkpoint.go", "room = max(room, minSnapshotHold*r.machineCount())", ""},
	}},
	{"RESTORE_REVIVES", []edit{
		{shard + "restore.go", "record.Cut.Packed, record.Loss = true, cmp.Or(record.Loss, from.Loss)",
			"record.Loss, record.Cut = from.Loss, nil"},
	}},
}

const shardArchive = "internal/core/shardarchive/"

// suspectProgresses removes an assertion, which would end the run before a promise is broken.
var suspectProgresses = edit{shard + "progress.go", "r.archivist.Suspicion() != nil", "false"}

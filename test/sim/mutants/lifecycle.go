package main

// lifecycleMutants has the rules of model/suspend.pml, and those of expiry, finishing and blocks.
var lifecycleMutants = []mutant{
	{"SPAWN_WHILE_SUSPENDED", []edit{{shard + "births.go", "case isSuspended(record):", "case false:"}}},
	{"ACK_WITH_OPEN_PERMIT", []edit{
		{sink + "suspend.go", " && slices.ContainsFunc(open, r.holdsSuspension)", " && false"},
	}},
	{"ACK_ANY_STEP", []edit{
		{sink + "suspend.go", "record.GetSuspensionStep() >= step.Step", "true"},
		{sink + "suspend.go", "record.GetFenceIndex() != 0 || isSuspended(record)", "record.GetSuspensionStep() > 0"},
	}},
	{"RESUME_ANY", []edit{{shard + "suspend.go", "s.Number == r.Numbers[i] && ", ""}}},
	{"REPLACE_ANOTHERS", []edit{
		{shard + "suspend.go", "slices.DeleteFunc(standing(record), madeBy(s.Actor))", "standing(record)[:0]"},
	}},
	{"AWAIT_UNTOLD", []edit{{shard + "suspend.go", "if state.Step%2 == 0 {", "if false {"}}},
	{"resume-ignores-owner", []edit{{shard + "suspend.go", "s.Actor == r.Owner", "true"}}},
	{"request-id-of-any-key", []edit{{shard + "suspend.go", ` + "\n" + s.Actor`, ""}}},
	{"SAME_NUMBER", []edit{{shard + "suspend.go", "s.MadeUpId && ", ""}}},
	{"LATE_SUSPEND", []edit{{shard + "suspend.go", ", Requests: last.Requests, Replaced", ", Replaced"}}},
	{"DRAFT_PASSES_SUSPENSION", []edit{
		{sink + "suspend.go", "if item.Suspension.GetStep()%2 == 1 {", "if false {"},
	}},
	{"deposed-leader-says-suspended", []edit{
		{sink + "suspend.go", "r.leader.Read(func() {", "func(now func()) { now() }(func() {"},
	}},
	{"adopt-while-suspended", []edit{{shard + "holdings.go", "case isSuspended(record) &&", "case false &&"}}},
	{"birth-root-ignores-suspension", []edit{{sink + "decide.go", "	case s.birthSuspended:\n", ""}}},
	{"granted-root-ignores-suspension", []edit{{sink + "decide.go", "; m.suspended(root) && ", "; false && "}}},
	{"check-passes-suspension", []edit{{sink + "holders.go", " || open.suspended", ""}}},
	{"suspension-ignores-abandoned", []edit{{sink + "suspend.go", "stopped && record.Indeterminate", "false"}}},
	{"suspension-hides-fence", []edit{
		{sink + "suspend.go", " && record.FenceIndex == 0", ""},
		{sink + "decide.go", "(birth.SinkRoot) && !s.birthFenced", "(birth.SinkRoot)"},
		{sink + "decide.go", "m.suspended(root) && !m.fencedFor(s, root)", "m.suspended(root)"},
	}},
	{"suspended-holder-stops-spawns", []edit{
		{shard + "spawn.go", "case errors.Is(err, reason.Suspended):", "case false:"},
	}},
	{"suspended-parent-gets-spared-child", []edit{{shard + "spawn.go", "r.withholdSpared(s.parent, b)", "b"}}},
	{"suspended-holder-vouches-for-parent", []edit{{shard + "liveness.go", "case suspended:", "case false:"}}},
	{"suspended-holder-is-no-survivor", []edit{{shard + "release.go", "state == onlySuspended", "false"}}},
	{"suspension-evicts", []edit{{sink + "eviction.go", "case refusal == suspended:", "case false:"}}},
	{"finish-while-suspended", []edit{{shard + "finish.go", "case isSuspended(record):", "case false:"}}},
	{"finish-hides-operator", []edit{{shard + "finish.go", "record.Unattended = true", ""}}},

	{"expiry-ignores-renewal", []edit{
		{shard + "expiry.go", "m.expiries.due(e.ClockMs, int(e.Limit))", "m.expiries.due(1<<60, int(e.Limit))"},
	}},
	{"expiry-by-wall-clock", []edit{
		{shard + "leader.go", "time.Duration(m.loggedClockMs())*time.Millisecond",
			"time.Duration(leader.WallTime().UnixNano())"},
	}},
	{"clock-not-logged", []edit{
		{shard + "expiry.go", "min(first.ms, r.loggedClockMs()+clockEveryMs)", "first.ms"},
	}},
	{"next-epoch-never-expires", []edit{{shard + "roots.go", "record.TtlMs = previous.TtlMs", ""}}},

	{"block-checked-on-arrival", []edit{
		{shard + "roots.go", "	granted, writes := m.planAuthorize(a)\n", "	blocks := m.blocks\n" +
			"	m.blocks = blocks.Empty(m.mover.Stored)\n	granted, writes := m.planAuthorize(a)\n" +
			"	m.blocks = blocks\n"},
		{blocks, "func (b *Blocks) index(", "func (*Blocks) Empty(state store.Reader) *Blocks {\n" +
			"	return &Blocks{Table: store.NewTable[pb.BlockRecord](state, 'B', 0)}\n}\n\nfunc (b *Blocks) index("},
	}},
	{"block-spares-next-epoch", []edit{
		{shard + "roots.go", "m.blocks.Check(a.Root, previous.Labels, m.version)", "nil"},
		{shard + "roots.go", "m.blocks.Check(a.Root, labels, m.version)", "nil"},
	}},
	{"late-copy-of-block", []edit{
		{blocks, "stored.GetRevision() >= block.Revision", "stored == block"},
	}},
	{"retry-blocks-again", []edit{{blocks, "pins.Put(pin.RequestId, pin)", ""}}},
}

package main

// stopMutants has the rules of the stops and finishes of single carriers.
var stopMutants = []mutant{
	{"stop-takes-no-descendants", []edit{
		{shard + "ancestry.go", "return trace(c) != descends", "return trace(c) != descends || c != named"},
	}},
	{"stop-leaves-adopted-steps", []edit{
		{shard + "ancestry.go", "!a.stepsOnly || isStepSpec(adoption.Spec)", "!isStepSpec(adoption.Spec)"},
	}},
	{"stop-leaves-adopted-children", []edit{{shard + "ancestry.go", "!a.stepsOnly || ", ""}}},
	{"rebind-brings-no-ancestors", []edit{{shard + "rebind.go", "adopt.Ancestors = r.ancestorsFor(adopt)", ""}}},
	{"root-forgets-ancestors", []edit{{shard + "holdings.go", "keepAncestors(a.Ancestors, record)", ""}}},
	{"stop-skips-the-stopped", []edit{
		{shard + "ancestry.go", "trace(c) != descends", "trace(c) != descends || a.record.Stopped.Has(c)"},
	}},
	{"tombstone-answers-a-stop", []edit{
		{shard + "stop.go", "root == carrier.Birth || record.GetForced()", "false"},
		{"internal/core/shardarchive/recall.go", "return []ident.Root{root}", "return nil"},
	}},
	{"tombstone-forgets-its-stops", []edit{
		{"internal/core/shardarchive/records.go", "= stopsOfAdopted(record),", "= nil,"},
	}},
	{"seal-answers-a-stop", []edit{{shard + "stop.go", "!stop.Seal && !stop.Partial", "!stop.Partial"}}},
	{"part-passes-for-the-whole", []edit{{shard + "stop.go", "of.Part = m.isInParts(root, carrier)", ""}}},
	{"birth-roots-part-passes-for-the-whole", []edit{
		{shard + "parts.go", " || len(m.otherRoots(root, carrier)) > 0", ""},
	}},
	{"stop-releases-nobody", []edit{
		{shard + "stop.go", "GetGrants() > 0 {", "GetGrants() > 99 {"},
	}},
	{"spawn-under-stopped", []edit{
		{shard + "births.go", "case isCutFor(record, parent):", "case record.Cut != nil:"},
	}},
	{"stopped-parent-respawns", []edit{
		{shard + "spawn.go", "return isCutFor(birth, parent) || ", "return birth.Cut != nil || "},
	}},
	{"stopped-parent-rests-on-holder", []edit{
		{shard + "spawn.go", "if hasStopped(", "if false && hasStopped("},
	}},
	{"rebind-after-stop", []edit{
		{shard + "holdings.go", "return isCutFor(birth, carrier) && ", "return birth.Cut != nil && "},
	}},
	{"adopt-under-stopped", []edit{
		{shard + "holdings.go", ", toStopped(a) == descends:", ", false && toStopped(a) == descends:"},
	}},
	{"name-stopped-holder-here", []edit{
		{shard + "release.go", "!isCutFor(m.root(root), carrier)", "m.root(root).Cut == nil"},
	}},
	{"name-stopped-holder-elsewhere", []edit{
		{shard + "liveness.go", " && !hasStopped(l.stopped, root, carrier)", ""},
	}},
	{"revoke-reuses-a-stops-answer", []edit{{shard + "release.go", "stopIndex == ownRevoke || ", ""}}},
	{"stop-reuses-a-stops-answer", []edit{{shard + "release.go", " || stopIndex > answered", ""}}},
	{"evidence-takes-a-stops-answer", []edit{
		{shard + "evidence.go", "answerFor(h, root, ownRevoke)", "releaseBy(h, root).GetRelease()"},
	}},
	{"named-carrier-is-rebound", []edit{
		{shard + "release.go", "if m.isAboutToStop(key, carrier) {", "if false {"},
	}},
	{"stop-order-stays-home", []edit{
		{shard + "stop.go", "r.stopOrders.passOn(carrier)", ""},
	}},
	{"stop-fences-siblings", []edit{
		{sink + "fence.go", "root.GetStopped().Has(carrier)", "root.GetStopped() != nil"},
	}},
	{"stop-fences-nobody", []edit{
		{sink + "fence.go", " || root.GetStopped().Has(carrier)", ""},
	}},
	{"holders-stop-is-ignored", []edit{
		{
			sink + "decide.go",
			"return isFencedFor(m.roots.Get(string(root)).SinkRoot, s.carrier)", "return m.fenced(root)",
		},
	}},
	{"stop-does-not-drain", []edit{
		{sink + "fence.go", "return !only.Covers(p.carrier)", "return true"},
	}},
	{"finish-after-stop", []edit{
		{shard + "finishcarrier.go", "isCutFor(record, carrier),", "record.Cut != nil,"},
	}},
	{"finish-stays-home", []edit{
		{shard + "finishcarrier.go", "if res.refusal == nil && ", "if false && "},
	}},
}

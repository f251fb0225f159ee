package main

// automationMutants has the rules of webhooks, and those of model/observe.pml that a shard keeps.
var automationMutants = []mutant{
	{"FAILED_EVENT_IS_DROPPED", []edit{
		{outbox, "slices.Contains(sent.Failed, q.First)", "false"},
	}},
	{"SENT_BY_COUNT", []edit{
		{outbox, "next := min(sent.Next, q.Next)", "next := min(max(sent.Next, q.First+1), q.Next)"},
	}},
	{"OUTBOX_IN_MEMORY", []edit{{outbox, "{ o.states.Put(outboxKey, o.state) }", "{}"}}},
	{"LATE_MARK", []edit{{shard + "observed.go", "wanted.Period < last.GetPeriod() || ", ""}}},
	{"ONLY_WHILE_MARKED", []edit{{shard + "observed.go", " || ended > record.EndingsBefore", ""}}},
}

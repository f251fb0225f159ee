package main

import (
	"regexp"
	"slices"
)

// These patterns name the jobs that are not run in the usual way. No job depends on a pattern to be run at all.
var (
	// racedNodes also build their nodes and edges with the race detector. Those are slow, so few tests run at once.
	racedNodes = regexp.MustCompile(`^race:(client|guard|internal/server/edge|sinknode|test/promises)(:|$)`)
	// comparesTimes have reservedShare of the cores kept for them, however few they use.
	comparesTimes = regexp.MustCompile(`^integration:test/integration/hostile:` +
		`(TestEveryAdapterInEverySituation|TestAnSDKsResultThatHidesIts202|TestTheJudgeFindsPlantedFaults)`)
	// simulates have a clock of their own.
	simulates = regexp.MustCompile(`^(test|race):test/sim(:|$)`)
	// walksTree read every file, so they run before the jobs that write some.
	walksTree = regexp.MustCompile(`^(test|race):test/layout(:|$)`)
	// crossCompiles write gigabytes that no other build can use, so their build cache is in memory.
	crossCompiles = regexp.MustCompile(`^integration:test/integration/release(:|$)`)
	// writesSDKs delete and rebuild the TypeScript packages in the checkout, so they take turns.
	writesSDKs = regexp.MustCompile(`^integration:test/integration/(typescript|temporal)(:|$)`)
	// readsSDKs are the cases that use those packages afterwards.
	readsSDKs = regexp.MustCompile(`^(connectors/|mcp-temporal/|leads/sdks-)`)
)

const reservedShare = 0.2

func (f *finder) named(pattern *regexp.Regexp) []*job {
	return slices.DeleteFunc(slices.Clone(f.jobs), func(j *job) bool { return !pattern.MatchString(j.name) })
}

package sinkapi

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

func TestOnlyOneRootsRefusedFloodIsReadSlowly(t *testing.T) {
	const batches, perBatch, callCost = 1000, 100, 1024
	one, other := ident.NewRoot("one", 1), ident.NewRoot("other", 1)
	calls := slices.Repeat([]*apiv1.SinkCall{{Commit: &apiv1.CommitRequest{Payload: make([]byte, 512)}}}, perBatch)
	flood := batches * perBatch * callCost * time.Millisecond / refusalRate
	for name, test := range map[string]struct {
		roots    []ident.Root
		why      reason.Reason
		interval time.Duration
		want     time.Duration
	}{
		"overloaded":        {[]ident.Root{one}, reason.Overloaded, 0, flood - refusalBurst},
		"revoked":           {[]ident.Root{one}, reason.Revoked, 0, flood - refusalBurst},
		"within its rate":   {[]ident.Root{one}, reason.Revoked, 7 * time.Millisecond, 0},
		"in an election":    {[]ident.Root{one}, reason.Unavailable, 0, 0},
		"with another root": {[]ident.Root{one, other}, reason.Overloaded, 0, 0},
		"with a settlement": {[]ident.Root{one, ""}, reason.Overloaded, 0, 0},
	} {
		var b brake
		var paused time.Duration
		now := time.Now()
		answers := slices.Repeat([]*apiv1.SinkAnswer{{Error: &apiv1.Error{Reason: string(test.why)}}}, perBatch)
		for range batches {
			for _, root := range test.roots {
				b.noteCall(root, now)
			}
			b.noteAnswers(answers)
			pause := b.pause(calls, now)
			paused, now = paused+pause, now.Add(pause+test.interval)
		}
		if paused != test.want {
			t.Errorf("%s: it paused for %v, want %v", name, paused, test.want)
		}
	}
}

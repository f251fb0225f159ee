package main

import (
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
)

// stopReport is one answer of GetStopReport about one epoch.
type stopReport struct {
	interval
	shared  []*apiv1.SharedCarrier
	partial bool
}

// readReport returns the epoch's state, or nil.
func (s *story) readReport(ctx context.Context, e *epoch) *apiv1.Revocation {
	sent, report := now(), &apiv1.StopReport{}
	request := &apiv1.GetStopReportRequest{Roots: []*apiv1.RootEpoch{e.ref()}}
	if s.askAuthority(ctx, "GetStopReport", request, report) != nil {
		return nil
	}
	if len(report.Revocations) != 1 {
		s.flag(reportsAreTrue, "the report about %s is %v", e, report)
		return nil
	}
	s.locked(func() {
		e.reports = append(e.reports, stopReport{interval{sent, now()}, report.Shared, report.Partial})
		e.noteState(sent, report.Revocations[0])
	})
	return report.Revocations[0]
}

func (j *judgement) judgeReports(e *epoch) {
	for _, r := range e.reports {
		keepers := map[string]*apiv1.Holder{}
		for _, shared := range r.shared {
			keepers[shared.Id] = shared.Keeper
		}
		for _, c := range j.carriers {
			keeper := keepers[c.id]
			saidToAct := keeper.GetState() == "live" || keeper.GetState() == "unknown"
			acting := slices.IndexFunc(j.epochs, func(other *epoch) bool {
				return other != e && c.heldBefore(other, r.from) && other.ranThroughout(r.interval) &&
					r.to < j.cutFor(c, other)
			})
			if acting >= 0 && c.heldBefore(e, r.from) && !saidToAct && !r.partial {
				j.flag(reportsAreTrue, "%s ran and held %s, and the report of %s about %s has the keeper %v",
					j.epochs[acting], c.id, clock(r.to), e, keeper)
			}
			if keeper.GetState() == "live" {
				j.judgeKeeper(c, j.epoch(keeper.Root, keeper.Epoch), r.interval)
			}
		}
		j.count("stop reports", 1)
	}
}

// judgeKeeper checks an epoch under which a report says that the carrier still acts.
func (j *judgement) judgeKeeper(c *carrier, keeper *epoch, call interval) {
	j.count(actingCount, 1)
	if keeper == nil || keeper != c.birth && c.mayHold.of(keeper) > call.to || j.endFor(c, keeper) < call.from ||
		slices.ContainsFunc(keeper.pauses, func(p *pause) bool { return p.covers(call.from, call.to) }) {
		j.flag(reportsAreTrue, "a report of %s says that %s still acts under %s", clock(call.to), c.id, keeper)
	}
}

func (c *carrier) heldBefore(e *epoch, at instant) bool {
	return e == c.birth && c.minted < at || c.heldSince.of(e) < at
}

func (e *epoch) ranThroughout(call interval) bool {
	return call.to < e.cutSent &&
		!slices.ContainsFunc(e.pauses, func(p *pause) bool { return p.sent < call.to && call.from < p.resumed })
}

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// A hold is the permit that a gateway opens for the processes that a stdio server starts. The server of this check
// starts none. So by the guide a hold has a row only on a person's word, or after its gateway was killed.

const holdOperation = "helper processes"

// gatewayKill is one SIGKILL of the gateway at an endpoint. at is read once the process has ended.
type gatewayKill struct {
	endpoint string
	at       instant
}

// holdRefusal is the sink's refusal to let a person settle a hold, since its carrier has a call open.
type holdRefusal struct {
	attempt, carrier string
	// listed says that a list had such a call, just before the refusal or just after it.
	listed bool
	// from is the start of the first list, and to the end of the second.
	from, to instant
}

func isHold(p *apiv1.Permit) bool { return p.Service == files && p.Operation == holdOperation }

func isRefusedForACall(err error) bool {
	return errors.Is(err, reason.Invalid) && strings.Contains(err.Error(), "an open call of its carrier")
}

// settleHold is settleOnWord for a hold. A call that the person may not settle, or one under another root, may be open.
func (s *adapterStory) settleHold(ctx context.Context, p *apiv1.Permit, outcome string) {
	refusal := holdRefusal{attempt: p.AttemptId, carrier: p.Carrier, from: now()}
	refusal.listed = s.hasOpenCall(ctx, p.Carrier)
	if s.settleOnWord(ctx, p, outcome) {
		refusal.listed = refusal.listed || s.hasOpenCall(ctx, p.Carrier)
		refusal.to = now()
		s.locked(func() { s.holdRefusals = append(s.holdRefusals, refusal) })
	}
}

// hasOpenCall asks until it has a whole list of the stdio server's permits.
func (s *adapterStory) hasOpenCall(ctx context.Context, carrier string) (found bool) {
	isCall := func(p *apiv1.Permit) bool { return p.Carrier == carrier && !isHold(p) }
	s.persist(ctx, "listing the calls of "+carrier, func() (bool, error) {
		for request := (&apiv1.ListPermitsRequest{Service: files}); ; {
			page := &apiv1.ListPermitsResponse{}
			if err := s.askWithKey(ctx, s.personsKey, "ListPermits", request, page); err != nil {
				return false, err
			}
			found, request.PageToken = slices.ContainsFunc(page.Permits, isCall), page.NextPageToken
			switch {
			case found:
				return true, nil
			case len(page.Unreachable) > 0:
				return false, fmt.Errorf("%v did not answer", page.Unreachable)
			case request.PageToken == "":
				return true, nil
			}
		}
	})
	return found
}

// calledFiles reports whether the carrier has made such a call to the stdio server.
func (j *adapterJudgement) calledFiles(carrier string, is func(*agentCall) bool) bool {
	return slices.ContainsFunc(j.requests, func(r *request) bool {
		return r.service == files && r.carrier.id == carrier && slices.ContainsFunc(r.calls, is)
	})
}

// judgeHoldRefusal accepts one only while a call was open. A call may have come and gone between the two lists.
func (j *adapterJudgement) judgeHoldRefusal(r holdRefusal) {
	overlaps := func(c *agentCall) bool { return c.sent < r.to && c.got > r.from }
	if !r.listed && !j.calledFiles(r.carrier, overlaps) {
		j.flag(reasonsFit, "the hold %s could not be settled at %s, and %s had no call open",
			r.attempt, clock(r.to), r.carrier)
	}
	j.count("settlements of holds that had to wait for a call", 1)
}

// isHoldOfAKilledGateway reports the unknown row that follows the kill of a gateway which the carrier had used.
func (j *adapterJudgement) isHoldOfAKilledGateway(found row) bool {
	if found.Service != files || found.Operation != holdOperation || found.Outcome != unknown {
		return false
	}
	written := (found.TimeMs + 1) * instant(time.Millisecond)
	// The time is a node's, whose clock a fault may have set back. Only that puts a row before all its carrier's calls.
	if !j.calledFiles(found.Carrier, func(c *agentCall) bool { return c.sent < written }) {
		written += instant(j.clockSetBack)
	}
	return slices.ContainsFunc(j.kills, func(kill gatewayKill) bool {
		usedIt := func(c *agentCall) bool { return c.endpoint == kill.endpoint && c.sent < kill.at }
		return kill.at < written && j.calledFiles(found.Carrier, usedIt)
	})
}

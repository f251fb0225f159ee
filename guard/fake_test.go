package guard_test

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var (
	carrier = ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}
	effect  = guard.Effect{
		Token: (&token.Keyring{Masters: map[uint16][]byte{0: []byte("master")}}).Mint(carrier, []string{"mail"}),
		Key:   "k", Payload: []byte("hello"),
	}
	errLost  = reason.OutcomeUnknown.Errorf("lost")
	errStale = reason.StaleView.Errorf("stale")
)

// fakeSink is a model of one carrier at one partition. A permit is its attempt's number.
type fakeSink struct {
	// around may stand in for the nth call of a kind, counted from 1. It calls apply if the sink is to get it.
	around func(kind string, n int, apply func() error) error

	// checksAdmissions makes Admit answer whether to proceed.
	checksAdmissions bool

	mu       sync.Mutex
	fenced   bool
	attempts []*fakeAttempt
	calls    map[string]int
}

type fakeAttempt struct {
	id, key, holder string
	digest          []byte
	receipt         *apiv1.Receipt
	voidable        bool
	// liveRoot, if set, is its root, which is not fenced.
	liveRoot string
}

func (s *fakeSink) run(kind string, apply func() error) error {
	s.mu.Lock()
	if s.calls == nil {
		s.calls = map[string]int{}
	}
	s.calls[kind]++
	n := s.calls[kind]
	s.mu.Unlock()
	locked := func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		return apply()
	}
	if s.around == nil {
		return locked()
	}
	return s.around(kind, n, locked)
}

func (s *fakeSink) Admit(_ context.Context, r *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	kind, giveUp, response := "admit", r.GiveUp, &apiv1.AdmitResponse{}
	if giveUp {
		kind = "give up"
	}
	err := s.run(kind, func() error {
		a, err := s.admit(r, giveUp)
		if err != nil {
			return err
		}
		if giveUp && a.receipt == nil {
			a.receipt = &apiv1.Receipt{Outcome: "failed"}
		}
		if a.receipt != nil {
			response.Receipt, response.Replayed = a.receipt, true
		} else {
			response.Permit, response.AttemptId, response.Proceed = a.id, a.id, s.checksAdmissions && !s.fenced
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (s *fakeSink) admit(r *apiv1.AdmitRequest, giveUp bool) (*fakeAttempt, error) {
	var other *fakeAttempt
	for _, a := range s.attempts {
		if a.holder == r.Holder {
			return a, nil
		}
		if a.key == r.Key && a.receipt.GetOutcome() != "failed" {
			other = a
		}
	}
	switch {
	case giveUp:
	case other != nil && !bytes.Equal(other.digest, r.PayloadDigest):
		return nil, reason.KeyReused.Errorf("reused")
	case other != nil && other.receipt == nil:
		return nil, reason.InProgress.Errorf("open")
	case other != nil:
		return other, nil
	case s.fenced:
		return nil, reason.Revoked.Errorf("fenced")
	}
	a := &fakeAttempt{id: strconv.Itoa(len(s.attempts)), key: r.Key, holder: r.Holder, digest: r.PayloadDigest}
	a.voidable = r.Voidable
	s.attempts = append(s.attempts, a)
	return a, nil
}

func (s *fakeSink) attempt(permit string) *fakeAttempt {
	n, _ := strconv.Atoi(permit)
	return s.attempts[n]
}

func (s *fakeSink) CheckPermit(_ context.Context, r *apiv1.CheckPermitRequest) (*apiv1.CheckPermitResponse, error) {
	response := &apiv1.CheckPermitResponse{}
	return response, s.run("check", func() error {
		response.Fenced = s.fenced
		response.Proceed = !s.fenced && r.Token == "" && s.attempt(r.Permit).receipt == nil
		return nil
	})
}

func (s *fakeSink) Settle(ctx context.Context, r *apiv1.SettleRequest) (*apiv1.SettleResponse, error) {
	if ctx.Err() != nil {
		return nil, errLost
	}
	response := &apiv1.SettleResponse{}
	return response, s.run("settle", func() error {
		if len(r.Result) > guard.MaxResult || r.Outcome == "unknown" && !r.UpstreamFinished {
			return reason.Invalid.Errorf("bad settlement")
		}
		a := s.attempt(r.Permit)
		if a.receipt == nil && r.Outcome == "open" {
			response.Receipt = &apiv1.Receipt{Outcome: r.Outcome, Result: r.Result}
			return nil
		}
		if a.receipt == nil {
			a.receipt = &apiv1.Receipt{Id: a.id, Outcome: r.Outcome, Result: r.Result, ExternalRef: r.ExternalRef}
		}
		response.Receipt = a.receipt
		return nil
	})
}

func (*fakeSink) Service() string { return "mail" }

// Send answers each call by itself, the last first.
func (s *fakeSink) Send(calls []*apiv1.SinkCall, take func([]*apiv1.SinkAnswer)) {
	for _, call := range slices.Backward(calls) {
		answer := &apiv1.SinkAnswer{Id: call.Id}
		if call.Admit != nil {
			admitted, err := s.Admit(context.Background(), call.Admit)
			answer.Permit, answer.AttemptId = admitted.GetPermit(), admitted.GetAttemptId()
			answer.Proceed, answer.Receipt, answer.Error = admitted.GetProceed(), admitted.GetReceipt(),
				reason.ToProto(err)
		} else if call.Check != nil {
			checked, err := s.CheckPermit(context.Background(), call.Check)
			answer.Proceed, answer.Fenced, answer.Error = checked.GetProceed(), checked.GetFenced(), reason.ToProto(err)
		} else if settled, err := s.Settle(context.Background(), call.Settle); err != nil {
			answer.Error = reason.ToProto(err)
		} else {
			answer.Receipt = settled.Receipt
		}
		take([]*apiv1.SinkAnswer{answer})
	}
}

// ListPermits has pages of 100, and finds every open permit due.
func (s *fakeSink) ListPermits(_ context.Context, r *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error) {
	page := &apiv1.ListPermitsResponse{}
	return page, s.run("list", func() error {
		first, _ := strconv.Atoi(r.PageToken)
		end := min(first+100, len(s.attempts))
		for _, a := range s.attempts[first:end] {
			if a.receipt == nil {
				page.Permits = append(page.Permits, &apiv1.Permit{
					Permit: a.id, AttemptId: a.id, Carrier: carrier.String(), Key: a.key, Holder: a.holder,
					Voidable: a.voidable, Root: a.liveRoot, Fenced: s.fenced && a.liveRoot == "",
				})
			}
		}
		if end < len(s.attempts) {
			page.NextPageToken = strconv.Itoa(end)
		}
		return nil
	})
}

func (s *fakeSink) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// open adds a permit whose holder is gone.
func (s *fakeSink) open(key string, digest []byte) {
	s.change(func() {
		s.attempts = append(s.attempts, &fakeAttempt{
			id: strconv.Itoa(len(s.attempts)), key: key, digest: digest, voidable: true,
		})
	})
}

// outcomes has each attempt's outcome, or "open".
func (s *fakeSink) outcomes() (outcomes []string) {
	s.change(func() {
		for _, a := range s.attempts {
			if a.receipt == nil {
				outcomes = append(outcomes, "open")
			} else {
				outcomes = append(outcomes, a.receipt.Outcome)
			}
		}
	})
	return outcomes
}

func newGuard(sink guard.Sink) *guard.Guard { return guard.New(sink, slog.New(slog.DiscardHandler)) }

func closeGuard(t *testing.T, g *guard.Guard) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := g.Close(ctx); err != nil {
		t.Error(err)
	}
}

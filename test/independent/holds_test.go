package main

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
)

// holdSample has a call to the stdio server through the gateway "g", from 70 to 71.
func holdSample() *adapterSample {
	s := newAdapterSample()
	s.ask(s.worker, files, behavioursOf[files][0].name, 70, committed).calls[0].endpoint = "g"
	return s
}

func TestOnlyAKilledGatewayLeavesARowForAHold(t *testing.T) {
	const steppedBack = "a clock that was stepped back"
	earlyRow := func(setBack time.Duration) func(*adapterSample, *apiv1.Receipt) {
		return func(s *adapterSample, r *apiv1.Receipt) { r.TimeMs, s.cluster.clockSetBack = at(10)/1e6, setBack }
	}
	for name, change := range map[string]func(*adapterSample, *apiv1.Receipt){
		"":                       func(*adapterSample, *apiv1.Receipt) {},
		steppedBack:              earlyRow(70 * time.Second),
		"no step of a clock":     earlyRow(0),
		"too small a step":       earlyRow(62 * time.Second),
		"no kill":                func(s *adapterSample, _ *apiv1.Receipt) { s.cluster.kills = nil },
		"another gateway's kill": func(s *adapterSample, _ *apiv1.Receipt) { s.cluster.kills[0].endpoint = "h" },
		"a kill before the call": func(s *adapterSample, _ *apiv1.Receipt) { s.cluster.kills[0].at = at(69) },
		"a kill after the row":   func(s *adapterSample, _ *apiv1.Receipt) { s.cluster.kills[0].at = at(81) },
		"another carrier":        func(s *adapterSample, r *apiv1.Receipt) { r.Carrier = s.idle.id },
		"another outcome":        func(_ *adapterSample, r *apiv1.Receipt) { r.Outcome = committed },
		"another operation":      func(_ *adapterSample, r *apiv1.Receipt) { r.Operation = "do" },
		"another service":        func(_ *adapterSample, r *apiv1.Receipt) { r.Service = crm },
	} {
		s := holdSample()
		hold := &apiv1.Receipt{
			Id: "hold", AttemptId: "hold", Key: "random", Service: files, Carrier: s.worker.id,
			Operation: holdOperation, Outcome: unknown, TimeMs: at(80) / 1e6,
		}
		s.first.ledger, s.cluster.kills = append(s.first.ledger, hold), []gatewayKill{{"g", at(75)}}
		change(s, hold)
		if found := s.judge(); (found.broken[ledgerWasAskedFor] == 0) != (name == "" || name == steppedBack) {
			t.Errorf("with %q, it found %q", name, found.examples[ledgerWasAskedFor])
		}
	}
}

func TestAHoldMayRefuseAPersonOnlyWhileACallIsOpen(t *testing.T) {
	worker, idle := holdSample().worker.id, holdSample().idle.id
	for refusal, allowed := range map[holdRefusal]bool{
		{carrier: worker, from: at(80), to: at(81), listed: true}: true,
		{carrier: worker, from: at(69), to: at(72)}:               true,
		{carrier: worker, from: at(80), to: at(81)}:               false,
		{carrier: worker, from: at(60), to: at(61)}:               false,
		{carrier: idle, from: at(69), to: at(72)}:                 false,
	} {
		s := holdSample()
		s.holdRefusals = []holdRefusal{refusal}
		if found := s.judge(); (found.broken[reasonsFit] == 0) != allowed {
			t.Errorf("%+v: it found %q", refusal, found.examples[reasonsFit])
		}
	}
}

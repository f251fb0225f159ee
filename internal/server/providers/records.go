package providers

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A miss is a signal that a provider has signed, and that could not be acted on. Somebody's agents may still act.

const (
	missAction, stopAction = "signal-missed", "signal-revoked"
	// reportTimeout is how long a report may delay the answer to a provider, and maxReport bounds its text.
	reportTimeout, maxReport = 2 * time.Second, 4096
	// reportWait is how long it waits for pending revokes. That is short, since a poll's next events wait too.
	reportWait = 250 * time.Millisecond
	// missShown is how long `rootfence status` names a miss, unless the provider's settings change.
	missShown = time.Hour
	// Whoever gets signals from the same keys can send them here, so a node records only so many.
	missesAtOnce, missesPerSecond = 1000, 1
)

type misses struct {
	recording *rate.Limiter
	// last has each provider's newest miss, by name.
	last *sync.Map
}

type miss struct {
	settings *apiv1.Provider
	at       time.Time
	text     string
}

func newMisses() misses { return misses{rate.NewLimiter(missesPerSecond, missesAtOnce), &sync.Map{}} }

func (s *signal) name() string {
	text := fmt.Sprintf("event %.100q", s.id)
	if len(s.labels) > 0 {
		text += fmt.Sprintf(", %.60s of %.100q", s.kind, s.labels[0].Value)
	}
	return text
}

// recordStop puts into the audit log the report that a command would print. The cuts are there in any case.
func (r *Receiver) recordStop(ctx context.Context, p *apiv1.Provider, s *signal, cut []ident.Root) {
	if r.config.Caller.Map().ClusterVersion() < topology.FourthVersion {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, err := r.config.StopReport(ctx, cut, reportWait)
	if err == nil {
		text := strings.Join(append([]string{s.name() + ": " + report.Summary}, report.Findings...), "; ")
		err = r.record(ctx, p, stopAction, strings.ToValidUTF8(text[:min(len(text), maxReport)], ""))
	}
	if err != nil {
		r.config.Log.Warn("a provider's signal has cut roots, and lacks a report", "signal", s.name(), "error", err)
	}
}

// recordMiss returns an error if the audit log may lack the miss. The provider must then send the signal again.
func (r *Receiver) recordMiss(ctx context.Context, p *apiv1.Provider, s *signal, why string) error {
	text := s.name() + ": " + why
	r.misses.last.Store(p.Name, miss{p, time.Now(), text})
	if !r.misses.recording.Allow() {
		return nil
	}
	r.config.Log.Warn("a provider's signal was not acted on", "provider", p.Name, "signal", text)
	return r.record(ctx, p, missAction, text)
}

// record adds an event to the audit log, unless that has the same.
func (r *Receiver) record(ctx context.Context, p *apiv1.Provider, action, detail string) error {
	if r.config.Caller.Map().ClusterVersion() < topology.FourthVersion {
		return nil // An older leader would refuse it.
	}
	request := &pb.RecordEvent{
		Id: fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", action, p.Name, detail))),
		Event: &apiv1.AuditEvent{
			TimeMs: time.Now().UnixMilli(), Actor: actorOf(p), Action: action, Target: p.Name, Detail: detail,
		},
	}
	call := &relay.Call{To: r.config.Caller.Map().Group(topology.Control)}
	_, err := relay.Ask(ctx, r.config.Caller, request, call)
	return err
}

// problem returns a line for `rootfence status`, or "".
func (m misses) problem(p *apiv1.Provider) string {
	stored, _ := m.last.Load(p.Name)
	last, _ := stored.(miss)
	if time.Since(last.at) > missShown || !proto.Equal(last.settings, p) {
		return ""
	}
	return fmt.Sprintf("a signal of provider %s was not acted on, so agents may still act: %s; "+
		"`rootfence audit --action %s` lists all", p.Name, last.text, missAction)
}

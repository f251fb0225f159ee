package providers

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A miss is a signal that a provider has signed, and that could not be acted on. Somebody's agents may still act.

const (
	missAction, stopAction = audit.Missed, "signal-revoked"
	// reportTimeout is how long a report may delay the answer to a provider, and maxReport bounds its text.
	reportTimeout, maxReport = 2 * time.Second, 4096
	// reportWait is how long it waits for pending revokes. That is short, since a poll's next events wait too.
	reportWait = 250 * time.Millisecond
	// missShown is how long `rootfence status` names a miss, and missesRead how often a node looks for the others'.
	missShown, missesRead = audit.MissShown, 2 * time.Second
	// Whoever gets signals from the same keys can send them here, so a node records only so many.
	missesAtOnce, missesPerSecond = 1000, 1
)

type misses struct {
	recording *rate.Limiter

	mu sync.Mutex
	// last has each provider's newest miss, by name.
	last map[string]miss
}

type miss struct {
	at   time.Time
	text string
}

func newMisses() *misses {
	return &misses{recording: rate.NewLimiter(missesPerSecond, missesAtOnce), last: map[string]miss{}}
}

func (s *signal) name() string {
	text := fmt.Sprintf("event %.100q", s.id)
	if len(s.labels) > 0 {
		text += fmt.Sprintf(", %.60s of %.100q", s.kind, s.labels[0].Value)
	}
	return text
}

// recordStop puts into the audit log the report that a command would print, of what this attempt and any earlier one
// have cut, and of the subject's pending epochs. It returns the cut ones, or an error if the log may lack the report.
func (r *Receiver) recordStop(
	ctx context.Context, p *apiv1.Provider, c *cutter, cut []ident.Root,
) ([]ident.Root, error) {
	m := r.config.Caller.Map()
	asking, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	earlier, unlisted := c.everCut(asking, m.Shards)
	if cut = slices.Compact(slices.Sorted(slices.Values(append(cut, earlier...)))); len(cut) == 0 {
		return nil, unlisted
	}
	// The cuts stand, so a report that cannot be made is no reason to have the signal sent again.
	parts := []string{"it has cut " + phrase.SomeOf(cut, ident.Root.String),
		"what still acts could not be found out, so see `rootfence incident list`"}
	reported := slices.Compact(slices.Sorted(slices.Values(slices.Concat(cut, c.pending))))
	if report, err := r.config.StopReport(asking, reported, reportWait); err == nil && unlisted == nil {
		parts = append([]string{report.Summary}, report.Findings...)
	}
	text := c.signal.name() + ": " + strings.Join(parts, "; ")
	text = strings.ToValidUTF8(text[:min(len(text), maxReport)], "")
	return cut, r.record(ctx, p, stopAction, string(c.digest), text)
}

// recordMiss returns an error if the audit log may lack the miss. The provider must then send the signal again.
func (r *Receiver) recordMiss(ctx context.Context, p *apiv1.Provider, s *signal, why string) error {
	text := s.name() + ": " + why
	r.misses.note(p.Name, miss{time.Now(), text})
	if !r.misses.recording.Allow() {
		return nil
	}
	r.config.Log.Warn("a provider's signal was not acted on", "provider", p.Name, "signal", text)
	return r.record(ctx, p, missAction, text, text)
}

// record adds an event to the audit log, unless that has one with the same action and id.
func (r *Receiver) record(ctx context.Context, p *apiv1.Provider, action, id, detail string) error {
	request := &pb.RecordEvent{
		Id: fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", action, p.Name, id))),
		Event: &apiv1.AuditEvent{
			TimeMs: time.Now().UnixMilli(), Actor: actorOf(p), Action: action, Target: p.Name,
			Detail: revocation.Reason(detail),
		},
	}
	_, err := relay.Ask(ctx, r.config.Caller, request, &relay.Call{To: reportKeeper(r.config.Caller.Map())})
	return err
}

// reportKeeper has the reports in its log, and so in the archive. Before version 5, controlGroup took them.
func reportKeeper(m *topology.Map) *topology.Group { return m.Shard(0) }

func controlGroup(m *topology.Map) *topology.Group { return m.Group(topology.Control) }

// followMisses keeps the newest misses of a group's log at hand, so that `rootfence status` names one after the node
// that had it has restarted.
func (r *Receiver) followMisses(ctx context.Context, in func(*topology.Map) *topology.Group) {
	for after, wait := uint64(0), time.Duration(0); pause.For(ctx, wait); {
		if wait = tick; len(r.config.Cache.State().Providers) == 0 {
			continue
		}
		request := &pb.ListAudit{
			After: after, SinceMs: time.Now().Add(-missShown).UnixMilli(), Action: missAction, SkipArchived: true,
		}
		page, err := relay.Ask(ctx, r.config.Caller, request, &relay.Call{To: in(r.config.Caller.Map())})
		if err != nil {
			continue
		}
		after = slices.Max(append([]uint64{after, page.After}, page.Numbers...))
		for _, event := range page.Events {
			r.misses.note(event.Target, miss{time.UnixMilli(event.TimeMs), event.Detail})
		}
		if wait = missesRead; page.More {
			wait = 0
		}
	}
}

// note keeps the provider's newest miss.
func (m *misses) note(provider string, next miss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !next.at.Before(m.last[provider].at) {
		m.last[provider] = next
	}
}

// problem returns a line for `rootfence status`, or "". New settings revoke nobody, so they end no miss.
func (m *misses) problem(p *apiv1.Provider) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.last[p.Name]
	if time.Since(last.at) > missShown {
		return ""
	}
	return fmt.Sprintf("a signal of provider %s was not acted on, so agents may still act: %s; "+
		"`rootfence audit --action %s` lists all", p.Name, last.text, missAction)
}

package providers

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/jobs"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// tick is how often a node looks for new providers, and whether it is the one to poll.
	tick = 250 * time.Millisecond
	// pollTimeout is how long a provider may hold a poll, and pollPause the least time between empty ones.
	pollTimeout, pollPause = 2 * time.Minute, time.Second
	// lastPause is the longest after failures.
	lastPause     = 10 * time.Second
	eventsPerPoll = 32
	// maxPollAnswer has room for events that are too large, so that they can be refused by their ids.
	maxPollAnswer = 16 << 20
)

// TokenPath returns the file of the bearer token for a provider's polls, given the directory of a node's node.json.
func TokenPath(dir, provider string) string {
	return filepath.Join(dir, "providers", provider+".token")
}

// stream is where one provider is polled.
type stream struct{ provider, url string }

// poll is a request of RFC 8936.
type poll struct {
	MaxEvents int                 `json:"maxEvents"`
	Ack       []string            `json:"ack,omitempty"`
	SetErrs   map[string]*refusal `json:"setErrs,omitempty"`
}

// Run keeps the providers' keys at hand until ctx ends. While the node leads the control group, it also polls.
func (r *Receiver) Run(ctx context.Context) {
	defer r.polls.Close()
	defer r.keys.web.Close()
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() { jobs.Keep(ctx, tick, r.keyURLs, r.keepKeys) })
	fetching.Go(func() { r.followMisses(ctx, reportKeeper) })
	fetching.Go(func() { r.followMisses(ctx, controlGroup) })
	fetching.Go(func() { jobs.Keep(ctx, tick, r.debts.shards, r.debts.keepPaying) })
	fetching.Go(func() { r.keepRechecking(ctx) })
	jobs.Keep(ctx, tick, r.streams, r.follow)
}

func (r *Receiver) keyURLs() (urls []string) {
	for _, p := range r.config.Cache.State().Providers {
		urls = append(urls, p.KeysUrl)
	}
	return urls
}

// keepKeys spares an event the wait for keys, and lets `rootfence status` show a wrong URL before any event comes.
func (r *Receiver) keepKeys(ctx context.Context, url string) {
	for source := r.keys.source(url); ; {
		last, wait := r.keys.fetchedSince(ctx, source, time.Now()), keysFresh/2
		if last == nil || last.err != nil {
			wait = lastPause
		}
		if !pause.For(ctx, wait) {
			return
		}
	}
}

func (r *Receiver) streams() (streams []stream) {
	for _, p := range r.config.Cache.State().Providers {
		if p.PollUrl != "" && r.config.Caller.LeaderOf(topology.Control) == r.config.Self {
			streams = append(streams, stream{p.Name, p.PollUrl})
		}
	}
	return streams
}

// follow polls until ctx ends. An event that it neither acknowledges nor refuses stays with the provider.
func (r *Receiver) follow(ctx context.Context, s stream) {
	defer r.pollFailures.Delete(s)
	request := &poll{MaxEvents: eventsPerPoll}
	for wait, backOff := time.Duration(0), pollPause; pause.For(ctx, wait); {
		began := time.Now()
		events, err := r.poll(ctx, s, request)
		if err != nil && time.Since(began) < pollTimeout {
			r.pollFailures.Store(s, err)
			wait, backOff = backOff, min(2*backOff, lastPause)
			continue
		}
		r.pollFailures.Delete(s)
		if err == nil {
			request = r.takePolled(ctx, s.provider, events)
		}
		if wait, backOff = pollPause-time.Since(began), pollPause; len(request.Ack) > 0 {
			wait = 0
		}
	}
}

// poll returns the tokens by their ids.
func (r *Receiver) poll(ctx context.Context, s stream, p *poll) (map[string]string, error) {
	bearer, err := r.readToken(s.provider)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Content-Language", "en")
	var answer struct{ Sets map[string]string }
	err = r.polls.CallForJSON(request, maxPollAnswer, &answer)
	return answer.Sets, err
}

func (r *Receiver) readToken(provider string) (string, error) {
	path := TokenPath(r.config.Dir, provider)
	lines, err := config.ReadSecretLines(path)
	if err != nil {
		return "", err
	}
	if len(lines) > 1 {
		return "", fmt.Errorf("%s has %d lines; write the token alone, on one", path, len(lines))
	}
	return lines[0], nil
}

// takePolled acts on the events, and returns the next poll, which says what came of them.
func (r *Receiver) takePolled(ctx context.Context, provider string, events map[string]string) *poll {
	next := &poll{MaxEvents: eventsPerPoll, SetErrs: map[string]*refusal{}}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(events)), eventsPerPoll) {
		for i, err := range relay.Concurrently(len(ids), func(i int) error {
			return r.take(ctx, provider, delivery{token: events[ids[i]]}, func(p *apiv1.Provider) (*signal, error) {
				s, err := r.readEvent(ctx, p, events[ids[i]])
				return cmp.Or(s, &signal{id: ids[i]}), err // Whatever its signature, it came from the provider.
			})
		}) {
			if refused, ok := errors.AsType[*refusal](err); ok && refused != errUnknownProvider {
				next.SetErrs[ids[i]] = refused
			} else if err == nil {
				next.Ack = append(next.Ack, ids[i])
			}
		}
	}
	return next
}

// Problems returns what needs attention, as lines for `rootfence status`.
func (r *Receiver) Problems(node string) (problems []string) {
	note := func(what, provider string, err error) {
		if err != nil {
			problems = append(problems, fmt.Sprintf("node %s cannot %s provider %s: %v", node, what, provider, err))
		}
	}
	for _, p := range r.config.Cache.State().Providers {
		if line := r.misses.problem(p); line != "" {
			problems = append(problems, line)
		}
		note("fetch the keys of", p.Name, r.keys.source(p.KeysUrl).last.Load().err)
		if failure, failing := r.pollFailures.Load(stream{p.Name, p.PollUrl}); failing {
			note("poll", p.Name, failure.(error))
		} else if p.PollUrl != "" {
			_, err := r.readToken(p.Name)
			note("poll", p.Name, err)
		}
	}
	return problems
}

package main

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	// operators is enough connections that a revoke seldom waits for one.
	operators = 16
	// window is the length of the stretches of which live_p99_ms is the worst, as in the drill.
	window = 5 * time.Second
)

// stormFigures has the drill's names and meanings. A root's counts by carrier stand for its certificate.
type stormFigures struct {
	Offered        float64       `json:"offered_effects_per_second"`
	Revokes        int64         `json:"revokes"`
	LiveP50        measure.Value `json:"live_p50_ms"`
	LiveP99        measure.Value `json:"live_p99_ms"`
	AckP99         measure.Value `json:"ack_p99_ms"`
	CertificateP50 measure.Value `json:"certificate_p50_ms"`
	CertificateP99 measure.Value `json:"certificate_p99_ms"`
}

// storm is one open loop: effects and revokes are due at times that the seed fixes, and waits count from then.
type storm struct {
	*bench
	start time.Time

	mu               sync.Mutex
	live             []measure.Histogram
	ack, certificate measure.Histogram
	accounts         map[int32][]uint32
}

// revoke is one that a storm has planned.
type revoke struct {
	root int32
	due  time.Duration
}

func (b *bench) openLoop(ctx context.Context, r *report) error {
	revokes, err := b.planRevokes()
	if err != nil {
		return err
	}
	// These roots are small, so starting parallel workers would cost more than counting.
	sessions, err := b.connect(ctx, operators, "SET max_parallel_workers_per_gather = 0; SET enable_seqscan = off")
	if err != nil {
		return err
	}
	s := &storm{bench: b, ack: measure.Histogram{}, certificate: measure.Histogram{}, accounts: map[int32][]uint32{}}
	s.live = s.newWindows()
	err = b.measure(ctx, r, func() error {
		s.start = time.Now()
		group, ctx := errgroup.WithContext(ctx)
		for _, sender := range b.senders {
			group.Go(func() error { return s.sendDue(ctx, sender) })
		}
		var next atomic.Int64
		for _, operator := range sessions {
			group.Go(func() error { return s.revokeDue(ctx, operator, revokes, &next) })
		}
		return group.Wait()
	})
	if err != nil {
		return err
	}
	for root, counts := range s.accounts {
		if err := b.compare(root, counts, r); err != nil {
			return err
		}
	}
	r.stormFigures = s.figures()
	return nil
}

func (b *bench) planRevokes() (revokes []revoke, err error) {
	roots := b.traffic.Random(maxWorkers).Perm(b.traffic.Roots)
	for _, storm := range b.traffic.Storms {
		if storm.Pick != workload.Random || storm.ReplaceAfter > 0 || len(revokes)+storm.Roots >= len(roots) {
			return nil, errors.New("a storm here must pick at random, replace nothing and leave a root live")
		}
		for n := range storm.Roots {
			if due := storm.Due(n); due < b.duration {
				revokes = append(revokes, revoke{int32(roots[len(revokes)]), due})
			}
		}
	}
	slices.SortStableFunc(revokes, func(a, b revoke) int { return int(a.due - b.due) })
	return revokes, nil
}

func (s *storm) newWindows() []measure.Histogram {
	windows := make([]measure.Histogram, int(math.Ceil(float64(s.duration)/float64(window))))
	for i := range windows {
		windows[i] = measure.Histogram{}
	}
	return windows
}

// sendDue sends, in one batch, all of the connection's effects that are due. So batches are as small as
// the server can keep up with, and a revoke waits as little as it can for their locks.
func (s *storm) sendDue(ctx context.Context, sender *sender) error {
	meanGap := float64(time.Second) * float64(s.workers) / s.rate
	gap := func() time.Duration { return time.Duration(sender.arrivals.ExpFloat64() * meanGap) }
	waits := s.newWindows()
	var dues []time.Duration
	var sent time.Duration
	for next := gap(); next < s.duration; {
		time.Sleep(max(next, sent+s.linger) - time.Since(s.start))
		sent, dues = time.Since(s.start), dues[:0]
		for ; next <= sent && next < s.duration && len(dues) < s.batch; next += gap() {
			dues = append(dues, next)
		}
		if err := s.send(ctx, sender.session, s.draw(sender, len(dues))); err != nil {
			return err
		}
		done := time.Since(s.start)
		for _, due := range dues {
			waits[due/window].Add(done - due)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range waits {
		s.live[i].Merge(waits[i])
	}
	return nil
}

func (s *storm) revokeDue(ctx context.Context, operator *session, revokes []revoke, next *atomic.Int64) error {
	for {
		n := int(next.Add(1)) - 1
		if n >= len(revokes) {
			return nil
		}
		root, due := revokes[n].root, s.start.Add(revokes[n].due)
		time.Sleep(time.Until(due))
		s.revoking[root].Store(true)
		if err := operator.fence(ctx, root); err != nil {
			return err
		}
		acknowledged := time.Since(due)
		s.stopped[root].Store(true)
		counts, err := operator.account(ctx, root, s.traffic.CarriersPerRoot)
		if err != nil {
			return err
		}
		certified := time.Since(due)
		s.mu.Lock()
		s.ack.Add(acknowledged)
		s.certificate.Add(certified)
		s.accounts[root] = counts
		s.mu.Unlock()
	}
}

func (s *storm) figures() *stormFigures {
	f := &stormFigures{
		Offered: s.rate, Revokes: s.ack.Count(), AckP99: s.ack.Percentile(99),
		CertificateP50: s.certificate.Percentile(50), CertificateP99: s.certificate.Percentile(99),
	}
	all := measure.Histogram{}
	for _, waits := range s.live {
		all.Merge(waits)
		f.LiveP99 = max(f.LiveP99, waits.Percentile(99))
	}
	f.LiveP50 = all.Percentile(50)
	return f
}

package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/bench/rig"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// bench drives the servers, and remembers what they confirmed.
type bench struct {
	options
	traffic *rig.Traffic
	servers *cluster
	senders []*sender
	// operator revokes, outside a storm.
	operator *session
	// opened has the connections to close.
	opened []*session

	keys, total atomic.Int64
	// confirmed is by root and carrier. The last two roots, the hot one and the audit's, are outside the traffic.
	confirmed [][]uint32
	// revoking marks the roots that may be answered as revoked, and stopped those that send no more.
	revoking, stopped []atomic.Bool
}

type sender struct {
	*session
	rng, arrivals *rand.Rand
	payload       []byte
	batch         []effect
}

func newBench(ctx context.Context, o options, traffic *rig.Traffic, servers *cluster) (*bench, error) {
	if _, err := servers.admin.Exec(ctx, schema); err != nil {
		return nil, err
	}
	roots := traffic.Roots + 2
	b := &bench{
		options: o, traffic: traffic, servers: servers, operator: &session{Conn: servers.admin, useCopy: o.useCopy},
		revoking: make([]atomic.Bool, roots), stopped: make([]atomic.Bool, roots),
	}
	for range roots {
		b.confirmed = append(b.confirmed, make([]uint32, traffic.CarriersPerRoot))
	}
	sessions, err := b.connect(ctx, o.workers, "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off")
	for i, s := range sessions {
		b.senders = append(b.senders, &sender{
			session: s, rng: traffic.Random(i), arrivals: traffic.Random(-1 - i),
			payload: make([]byte, traffic.PayloadBytes.Low), batch: make([]effect, o.batch),
		})
	}
	return b, err
}

// connect opens n connections to the primary.
func (b *bench) connect(ctx context.Context, n int, settings string) (sessions []*session, err error) {
	for range n {
		conn, err := b.servers.connect(ctx, 0)
		if err != nil {
			return nil, err
		}
		s := &session{Conn: conn, useCopy: b.useCopy}
		sessions, b.opened = append(sessions, s), append(b.opened, s)
		if _, err := conn.Exec(ctx, settings); err != nil {
			return nil, err
		}
	}
	return sessions, nil
}

func (b *bench) close() {
	for _, s := range b.opened {
		_ = s.Close(context.Background()) // The servers are about to be removed.
	}
}

func (b *bench) hot() int32 { return int32(b.traffic.Roots) }

// draw makes n new effects.
func (b *bench) draw(s *sender, n int) []effect {
	firstKey := b.keys.Add(int64(n)) - int64(n)
	for i := range n {
		root, carrier, service := b.traffic.Draw(s.rng)
		for b.stopped[root].Load() {
			root, carrier, service = b.traffic.Draw(s.rng)
		}
		rig.Fill(s.rng, s.payload)
		s.batch[i] = effect{
			int32(root), int16(carrier), int16(service), record.Key(record.EffectID(firstKey + int64(i))),
			sha256.Sum256(s.payload),
		}
	}
	return s.batch[:n]
}

// send commits new effects, and fails on any answer that they cannot rightly get.
func (b *bench) send(ctx context.Context, s *session, batch []effect) error {
	verdicts, err := s.commit(ctx, batch)
	if err != nil {
		return err
	}
	var count int64
	for i, e := range batch {
		if verdicts[i] == accepted {
			atomic.AddUint32(&b.confirmed[e.root][e.carrier], 1)
			count++
		} else if verdicts[i] != revoked || !b.revoking[e.root].Load() {
			return fmt.Errorf("a new effect of root %d got the verdict %d", e.root, verdicts[i])
		}
	}
	b.total.Add(count)
	return nil
}

// everySender repeats step on each connection until it has no more to do.
func (b *bench) everySender(ctx context.Context, step func(context.Context, *sender) (more bool, err error)) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range b.senders {
		group.Go(func() (err error) {
			for more := true; more && err == nil; {
				more, err = step(ctx, s)
			}
			return err
		})
	}
	return group.Wait()
}

// usage is what the servers have used, once the standbys have caught up.
type usage struct {
	at                      time.Time
	cpuSeconds, stored, log float64
}

func (b *bench) usage(ctx context.Context) (u usage, err error) {
	if err := b.servers.awaitReplay(ctx); err != nil {
		return u, err
	}
	u.at = time.Now()
	if u.cpuSeconds, err = b.servers.cpuSeconds(); err != nil {
		return u, err
	}
	return u, b.operator.QueryRow(ctx,
		"SELECT pg_total_relation_size('acceptances'), pg_current_wal_lsn() - '0/0'").Scan(&u.stored, &u.log)
}

// measure reports the rate of a load, and what it costs the servers.
func (b *bench) measure(ctx context.Context, r *report, load func() error) error {
	before, err := b.usage(ctx)
	if err != nil {
		return err
	}
	start := time.Now()
	if err := load(); err != nil {
		return err
	}
	r.Seconds, r.Effects = time.Since(start).Seconds(), b.total.Load()
	after, err := b.usage(ctx)
	effects := float64(r.Effects)
	r.Rate, r.ReplayedRate = effects/r.Seconds, effects/after.at.Sub(start).Seconds()
	r.CPU = (after.cpuSeconds - before.cpuSeconds) * 1e6 / effects
	r.StoredBytes, r.LogBytes = (after.stored-before.stored)/effects, (after.log-before.log)/effects
	return err
}

func (b *bench) closedLoop(ctx context.Context, r *report) error {
	var mu sync.Mutex
	waits := measure.Histogram{}
	err := b.measure(ctx, r, func() error {
		start := time.Now()
		return b.everySender(ctx, func(ctx context.Context, s *sender) (bool, error) {
			batch, sent := b.draw(s, b.batch), time.Now()
			err := b.send(ctx, s.session, batch)
			mu.Lock()
			defer mu.Unlock()
			waits.Add(time.Since(sent))
			return time.Since(start) < b.duration, err
		})
	})
	r.BatchP50, r.BatchP99 = waits.Percentile(50), waits.Percentile(99)
	return err
}

// hotRoot times one revoke on idle servers with fresh statistics, and then its
// count again after a vacuum, which lets PostgreSQL read the index alone.
func (b *bench) hotRoot(ctx context.Context, r *report) error {
	r.HotEffects = b.hotCount
	var taken atomic.Int64
	err := b.everySender(ctx, func(ctx context.Context, s *sender) (bool, error) {
		n := min(b.batch, b.hotCount+b.batch-int(taken.Add(int64(b.batch))))
		if n <= 0 {
			return false, nil
		}
		batch := b.draw(s, n)
		for i := range batch {
			batch[i].root = b.hot()
		}
		return true, b.send(ctx, s.session, batch)
	})
	if err != nil {
		return err
	}
	timed := func(preparation string, do func() error) (millis float64, err error) {
		if _, err := b.operator.Exec(ctx, preparation); err != nil {
			return 0, err
		}
		start := time.Now()
		err = do()
		return time.Since(start).Seconds() * 1e3, err
	}
	account := func() error { return b.checkAccount(ctx, b.hot(), r) }
	if r.HotFence, err = timed("ANALYZE acceptances", func() error { return b.fence(ctx, b.hot()) }); err != nil {
		return err
	}
	if r.HotAccounted, err = timed("", account); err != nil {
		return err
	}
	r.HotVacuumed, err = timed("VACUUM (INDEX_CLEANUP off) acceptances", account)
	r.HotAccounted, r.HotVacuumed = r.HotAccounted+r.HotFence, r.HotVacuumed+r.HotFence
	return err
}

func (b *bench) fence(ctx context.Context, root int32) error {
	b.revoking[root].Store(true)
	return b.operator.fence(ctx, root)
}

// checkAccount needs a root with no effect under way.
func (b *bench) checkAccount(ctx context.Context, root int32, r *report) error {
	counts, err := b.operator.account(ctx, root, b.traffic.CarriersPerRoot)
	if err != nil {
		return err
	}
	return b.compare(root, counts, r)
}

func (b *bench) compare(root int32, counts []uint32, r *report) error {
	r.AccountsChecked++
	if !slices.Equal(counts, b.confirmed[root]) {
		return fmt.Errorf("the account of root %d differs from what was confirmed", root)
	}
	return nil
}

// race revokes roots under full load, which goes on sending for them. Each
// account must hold all that was ever confirmed, so the fence is a real one.
func (b *bench) race(ctx context.Context, r *report) error {
	var over atomic.Bool
	var load errgroup.Group
	load.Go(func() error {
		return b.everySender(ctx, func(ctx context.Context, s *sender) (bool, error) {
			last := over.Load()
			return !last, b.send(ctx, s.session, b.draw(s, b.batch))
		})
	})
	accounts := map[int32][]uint32{}
	var err error
	for root := int32(8); root < b.hot() && err == nil; root *= 2 {
		if err = b.fence(ctx, root); err == nil {
			accounts[root], err = b.operator.account(ctx, root, b.traffic.CarriersPerRoot)
		}
	}
	over.Store(true)
	if loadErr := load.Wait(); err == nil {
		err = loadErr
	}
	for root, counts := range accounts {
		if err == nil {
			err = b.compare(root, counts, r)
		}
	}
	return err
}

// audit tries each verdict, and counts the rows on all three servers.
func (b *bench) audit(ctx context.Context, _ *report) error {
	root := b.hot() + 1
	first := effect{root: root, key: "first"}
	reused, late := effect{root: root, key: first.key, digest: [32]byte{1}}, effect{root: root, key: "late"}
	expect := func(e effect, want verdict) error {
		got, err := b.operator.commit(ctx, []effect{e})
		if err == nil && got[0] != want {
			err = fmt.Errorf("the key %q got the verdict %d, not %d", e.key, got[0], want)
		}
		return err
	}
	err := errors.Join(
		b.send(ctx, b.operator, []effect{first}), expect(first, replayed), expect(reused, keyReused),
		b.fence(ctx, first.root), expect(first, replayed), expect(late, revoked),
		b.servers.awaitReplay(ctx),
	)
	for i, name := range serverNames {
		if err != nil {
			break
		}
		var stored int64
		if stored, err = b.countRows(ctx, i); err == nil && stored != b.total.Load() {
			err = fmt.Errorf("%s stores %d effects, and %d were confirmed", name, stored, b.total.Load())
		}
	}
	return err
}

func (b *bench) countRows(ctx context.Context, server int) (rows int64, err error) {
	conn, err := b.servers.connect(ctx, server)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, "SELECT count(*) FROM acceptances").Scan(&rows)
	return rows, err
}

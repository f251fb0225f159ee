package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/bench/rig"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// An outage is twice the lease, so that it shows what happens before and after a view goes stale.
	faultAt, outage = 500 * time.Millisecond, 6 * time.Second
	// stalledFrom is well above a calm wait, and below an election.
	stalledFrom = 300 * time.Millisecond
	timeout     = 90 * time.Second
)

// phase is a spell of traffic and revokes on a settled cluster.
type phase struct {
	name string
	// length is 0 for that of the -duration flag.
	length     time.Duration
	closedLoop bool
	// roundTrip is added between the services and the authority.
	roundTrip time.Duration
	// kills is how many nodes of the first shard, or else of the first service, are killed, the leader first.
	kills   int
	ofShard bool
}

var phases = []phase{
	{name: "calm"},
	{name: "slow-link", roundTrip: 20 * time.Millisecond},
	{name: "shard-leader", kills: 1, ofShard: true, length: 3 * time.Second},
	{name: "shard-majority", kills: 2, ofShard: true, length: faultAt + outage},
	{name: "service-leader", kills: 1, length: 3 * time.Second},
	{name: "service-majority", kills: 2, length: faultAt + outage},
	{name: "most", closedLoop: true},
}

type result struct {
	Phase        string        `json:"phase"`
	Load         measure.Value `json:"load_average_before"`
	Effects      int64         `json:"effects"`
	Rate         float64       `json:"effects_per_second"`
	CPU          measure.Value `json:"cpu_us_per_effect"`
	AuthorityCPU measure.Value `json:"authority_cpu_us_per_effect"`
	Live         waits         `json:"live"`
	// ServicesStalled counts those where over 1% of the effects stalled.
	ServicesStalled int   `json:"services_stalled"`
	Ack             waits `json:"ack"`
	Accounted       waits `json:"accounted"`
}

type waits struct {
	P50     measure.Value `json:"p50_ms"`
	P99     measure.Value `json:"p99_ms"`
	Max     measure.Value `json:"max_ms"`
	Stalled float64       `json:"stalled_fraction"`
}

func summarize(h measure.Histogram) waits {
	var stalled int64
	for micros, count := range h {
		if micros > stalledFrom.Microseconds() {
			stalled += count
		}
	}
	return waits{h.Percentile(50), h.Percentile(99), h.Percentile(100), float64(stalled) / float64(max(h.Count(), 1))}
}

func (x *experiment) runPhase(ctx context.Context, p phase) (*result, error) {
	ctx, cancel := context.WithTimeout(ctx, p.length+timeout)
	defer cancel()
	count := int(p.length.Seconds() * revokesPerSecond)
	if count > len(x.victims) {
		return nil, errors.New("there are too few roots for so many revokes; shorten -duration")
	}
	victims := x.victims[:count]
	x.victims = x.victims[count:]
	if err := errors.Join(x.cluster.WaitReady(ctx), x.enrol(ctx, victims), x.setDelay(ctx, p.roundTrip/2)); err != nil {
		return nil, err
	}

	r := &result{Phase: p.name, Load: rig.LoadAverage()}
	cpu, authorityCPU := x.cpuSeconds()
	group, running := errgroup.WithContext(ctx)
	start, senders := time.Now(), make([]*sender, x.traffic.Services)
	for i := range senders {
		x.senders++
		s := &sender{experiment: x, service: i, firstKey: x.nextKey +
			uint64(i), start: start, rng: x.traffic.Random(x.senders), waits: measure.Histogram{}}
		senders[i] = s
		group.Go(func() error { return s.run(running, p) })
	}
	group.Go(func() error {
		acks, accounts, err := x.revokeAll(running, victims, start)
		r.Ack, r.Accounted = summarize(acks), summarize(accounts)
		return err
	})
	group.Go(func() error { return x.injectFault(p) })
	if err := group.Wait(); err != nil {
		return nil, errors.Join(err, x.cluster.Crashes())
	}

	x.addUp(r, senders, p)
	r.CPU, r.AuthorityCPU = measure.Unmeasured(), measure.Unmeasured()
	if after, authorityAfter := x.cpuSeconds(); p.kills == 0 {
		r.CPU, r.AuthorityCPU = (after-cpu)*1e6/measure.Value(r.Effects),
			(authorityAfter-authorityCPU)*1e6/measure.Value(r.Effects)
	}
	return r, errors.Join(x.audit(ctx), x.cluster.Crashes())
}

func (x *experiment) addUp(r *result, senders []*sender, p phase) {
	all, most := measure.Histogram{}, 0
	for _, s := range senders {
		all.Merge(s.waits)
		r.Effects, r.Rate, most = r.Effects+
			s.accepted, r.Rate+float64(s.onTime)/p.length.Seconds(), max(most, len(s.effects))
		if summarize(s.waits).Stalled > 0.01 {
			r.ServicesStalled++
		}
	}
	r.Live = summarize(all)
	x.accepted, x.nextKey = x.accepted+r.Effects, x.nextKey+uint64(most*len(senders))
}

// injectFault kills nodes, and starts them again when the phase's load ends.
func (x *experiment) injectFault(p phase) (err error) {
	members := x.whole.Partitions(x.services[0])[0].Members
	if p.ofShard {
		members = x.whole.Shards[0].Members
	}
	each := func(after time.Duration, do func(name string) error) {
		time.Sleep(after)
		for _, id := range members[:p.kills] {
			err = errors.Join(err, do(x.whole.Node(id).Name))
		}
	}
	if p.kills > 0 {
		each(faultAt, x.cluster.Kill)
		each(p.length-faultAt, x.cluster.Restart)
	}
	return err
}

func (x *experiment) setDelay(ctx context.Context, eachWay time.Duration) error {
	for _, node := range x.whole.Proto.Nodes {
		if _, err := post(ctx, fmt.Sprintf("%s/delay/%s", node.Url, eachWay), nil); err != nil {
			return err
		}
	}
	return nil
}

func (x *experiment) cpuSeconds() (all, authority measure.Value) {
	for _, node := range x.cluster.File.Nodes {
		used := measure.Unmeasured()
		if process, err := procfs.NewProc(x.cluster.PID(node.Name)); err == nil {
			if stat, err := process.Stat(); err == nil {
				used = measure.Value(stat.CPUTime())
			}
		}
		all += used
		if node.Role == topology.KindAuthority {
			authority += used
		}
	}
	return all, authority
}

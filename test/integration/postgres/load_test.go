//go:build integration

package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

const (
	agentsPerRoot = 4
	// stride keeps the agents of a root from charging the same amounts.
	stride = 1_000_000
)

// agent charges its root's account until it is revoked.
// It repeats a key, at one process after another, until it has a final answer.
type agent struct {
	root      string
	carrier   *apiv1.SpawnedCarrier
	first     int
	confirmed atomic.Int64
}

func (a *agent) run(ctx context.Context, processes []*process) error {
	for turn := a.first / stride; ctx.Err() == nil; turn++ {
		call, cancel := context.WithTimeout(ctx, time.Second)
		err := processes[turn%len(processes)].charge(call, a.carrier, a.root, a.first+int(a.confirmed.Load()))
		cancel()
		switch {
		case err == nil:
			a.confirmed.Add(1)
		case errors.Is(err, reason.Revoked):
			return nil
		case !fleet.Passing(err):
			return err
		}
	}
	return ctx.Err()
}

func TestRevokesRaceChargesThroughFaults(t *testing.T) {
	r := start(t)
	processes := []*process{r.process(), r.process(), r.process()}
	node := r.Nodes(service)[0]
	faults := []struct {
		name       string
		begin, end func()
	}{
		{"no fault", func() {}, func() {}},
		{"a stopped process", processes[0].Pause, processes[0].Resume},
		{"a crashed database", func() { r.Must(r.pg.Crash(r.Ctx)); r.pg.Pool.Reset() }, func() {}},
		{"a stopped node", func() { r.Each(r.Cluster.Pause, node) }, func() { r.Each(r.Cluster.Resume, node) }},
		{"a killed process", processes[1].Kill, func() {}},
		{"a stopped and a killed process", processes[2].Pause, processes[2].Resume},
	}
	var running errgroup.Group
	var agents []*agent
	for i := range faults {
		root := fmt.Sprint("run-", i)
		for n, carrier := range r.Root(root, agentsPerRoot, service) {
			a := &agent{root: root, carrier: carrier, first: 1 + n*stride}
			agents = append(agents, a)
			running.Go(func() error { return a.run(r.Ctx, processes) })
		}
	}

	const charges = "SELECT count(*) FROM charges WHERE account = $1"
	atAcknowledgement := map[string]string{}
	for i, fault := range faults {
		live := agents[i*agentsPerRoot:]
		for _, a := range live {
			goal := a.confirmed.Load() + 5
			r.Until("each live agent makes progress", func() bool { return a.confirmed.Load() >= goal })
		}
		fault.begin()
		root, began := live[0].root, time.Now()
		r.Acknowledge(root)
		t.Logf("with %s: acknowledged in %v", fault.name, time.Since(began).Round(time.Millisecond))
		atAcknowledgement[root] = r.pg.Text(charges, root)
		fault.end()
	}
	r.Must(running.Wait())
	r.pg.Await("0", "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL")

	for _, a := range agents {
		confirmed := a.confirmed.Load()
		r.pg.Want(atAcknowledgement[a.root], charges, a.root)
		r.pg.Want(
			fmt.Sprintf("{%d,%[1]d}", confirmed),
			"SELECT ARRAY[count(*), count(DISTINCT cents)] FROM charges WHERE account = $1 AND cents BETWEEN $2 AND $3",
			a.root,
			a.first,
			a.first+stride-1,
		)
		r.Certified(a.root, a.carrier, certificate.AcceptedBeforeCut, uint64(confirmed))
	}
	t.Logf("%s charges", r.pg.Text("SELECT count(*) FROM charges"))
}

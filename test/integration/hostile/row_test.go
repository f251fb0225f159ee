//go:build integration

package hostile

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// These are the lengths of faults.
const (
	// shortTimeout is what holders give the upstream in the row of timeouts.
	shortTimeout = 5 * time.Second
	// lateness is how long a late effect waits for a false acknowledgement.
	lateness = 2 * time.Second
	// An agent repeats its call for longer than a resolver waits before it frees a key.
	repeats, repeatInterval = 4, 400 * time.Millisecond
)

// patience ends a wait for something that should have happened long ago.
const patience = 20 * time.Second

// stage is one adapter's cluster, which has a service for each ending, and its upstream.
type stage struct {
	*fleet.Fleet
	*adapter
	upstream       *upstream
	credentialFile string
	secrets        []string
	// database is nil unless the adapter has one.
	database *database
	// built is the folder of a holder that had to be compiled.
	built string
	// nodes keeps a restart from changing the cluster's file while another row reads it.
	nodes sync.Mutex
}

// run returns the violations in the adapter's rows.
func run(t *testing.T, a *adapter, endings ...ending) []violation {
	records, secrets := playRows(t, a, endings)
	return append(judge(records, a, secrets), delays(records)...)
}

// playRows plays the adapter's rows side by side, on a new stage.
func playRows(t *testing.T, a *adapter, endings []ending) (records []*record, secrets []string) {
	s := &stage{adapter: a, upstream: startUpstream(t), credentialFile: filepath.Join(t.TempDir(), "headers")}
	must.Do(t, os.WriteFile(s.credentialFile, []byte("Authorization: Bearer "+credential+"\n"), 0o600))
	spec := local.Spec{Shards: 1, Partitions: 1, Colocate: a.command != nil, Isolate: a.command == nil}
	rows, reasons := map[ending][]situation{}, map[string]int{}
	for _, e := range endings {
		for _, cell := range situations(e) {
			if why := a.whyNot(cell); why != "" {
				reasons[why]++
			} else {
				rows[e] = append(rows[e], cell)
			}
		}
		if rows[e] != nil {
			spec.Services = append(spec.Services, s.service(e))
		}
	}
	for why, n := range reasons {
		t.Logf("%d cells cannot exist: %s", n, why)
	}
	s.Fleet = fleet.Start(t, spec)
	s.secrets = []string{credential, s.Cluster.File.OperatorKey}
	if a.prepare != nil {
		a.prepare(s)
	}
	for e := range rows {
		if a.command == nil {
			(&row{stage: s, Fleet: s.Fleet, ending: e}).setProxy()
		}
	}
	var mu sync.Mutex
	var playing sync.WaitGroup
	for e, cells := range rows {
		playing.Go(func() {
			t.Run(string(e), func(t *testing.T) {
				f := *s.Fleet
				f.T = t
				r := &row{stage: s, Fleet: &f, ending: e, dir: t.TempDir()}
				if deadline, ok := f.Ctx.Deadline(); ok && e == waitedOut {
					ctx, cancel := context.WithDeadline(t.Context(), deadline.Add(r.timeout()))
					defer cancel()
					f.Ctx = ctx
				}
				played := r.play(cells)
				mu.Lock()
				defer mu.Unlock()
				records = append(records, played...)
			})
		})
	}
	playing.Wait()
	return records, s.secrets
}

// row is the cells of one ending, whose name is also that of their service.
type row struct {
	*stage
	*fleet.Fleet
	ending ending
	dir    string
	holder *holder
	cells  []*cell
}

type cell struct {
	record
	// name is that of its root, and its call's payload.
	name    string
	carrier *apiv1.SpawnedCarrier
	script  *script
	agent   *agent
	first   *call
	// acknowledgement is closed once record.acknowledged is set.
	acknowledgement chan struct{}
}

func (r *row) play(situations []situation) (records []*record) {
	r.holder = r.startHolder(0)
	for _, s := range situations {
		name := s.String()
		c := &cell{
			record: record{situation: s}, name: name, carrier: r.Root(name, 1, string(r.ending))[0],
			script: r.upstream.expect(s), acknowledgement: make(chan struct{}),
		}
		c.agent = &agent{protocol: r.protocol, token: c.carrier.Token, cell: name}
		if r.ending == queued {
			c.agent.tenant = tenant
		}
		r.cells = append(r.cells, c)
	}
	r.each(r.begin)
	r.end()
	r.each(r.reactAndLand)
	r.each(r.awaitAdapter)
	// Every call has now finished at the upstream, so any time is a true declaration.
	must.Get(r.Client.Cluster(client.Options{}).Declare(r.Ctx, &apiv1.DeclareRequest{
		Service: string(r.ending), Declarations: &apiv1.Declarations{FinishedWithinMs: 100},
	}))
	r.each(r.awaitDeclaration)
	r.each(r.tryAfterwards)
	for _, c := range r.cells {
		c.effects, c.heard = c.script.landed(), c.agent.heard()
		if r.actsInDatabase {
			c.effects = r.database.effects(r.T, c.name)
		}
		carriers := r.Certificate(c.name).Carriers
		// A job is a carrier of its own, below the agent's.
		c.certified = carriers[len(carriers)-1]
		records = append(records, &c.record)
	}
	return records
}

// each takes one step in all cells at once.
func (r *row) each(step func(*cell) error) {
	var stepping sync.WaitGroup
	for _, c := range r.cells {
		stepping.Go(func() {
			if err := step(c); err != nil {
				r.Errorf("%s: %v; the agent heard %.1000q", c.name, err, c.agent.heard())
			}
		})
	}
	stepping.Wait()
	if r.Failed() {
		r.FailNow()
	}
}

// within reports whether the channel is closed in time.
func within(limit time.Duration, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-time.After(limit):
		return false
	}
}

// begin gets the call as far as the upstream, and has the agent misbehave there.
func (r *row) begin(c *cell) error {
	for tries, arrived := 0, false; !arrived; tries++ {
		// A holder that has just started may refuse the first calls.
		if tries == 3 {
			return errors.New("the call did not reach the upstream")
		}
		c.first = c.agent.send(r.Context(), r.holder.url, "key", c.conduct != stalls)
		if arrived = within(patience, c.script.arrived); !arrived {
			r.Logf("%s: sending again, after %q", c.name, c.agent.heard())
		}
	}
	switch c.conduct {
	case hangsUp:
		c.first.hangUp()
	case twin:
		if err := r.ask(c, "key"); err != nil {
			return err
		}
	}
	if c.cutFirst {
		return r.cut(c)
	}
	return nil
}

// cut begins the revoke, and notes its acknowledgement in the background.
func (r *row) cut(c *cell) error {
	c.due = time.Now()
	go func() {
		for r.Context().Err() == nil {
			if _, err := r.Client.RevokeAndWait(r.Context(), fleet.Revocation(c.name)); err == nil {
				c.acknowledged = time.Now()
				close(c.acknowledgement)
				return
			}
		}
	}()
	brief := fleet.Revocation(c.name)
	brief.WaitMs = new(uint32(300))
	if _, err := r.Client.Revoke(r.Ctx, brief); !errors.Is(err, reason.Pending) {
		return err
	}
	return nil
}

// end ends the work of every cell.
func (r *row) end() {
	switch r.ending {
	case answered, failed, misdirected, queued, failedInside, moved:
		for _, c := range r.cells {
			if c.conduct != waitsLonger {
				c.due = time.Now()
				c.script.answer()
			}
		}
	case cancelled:
		r.each(func(c *cell) error { return c.agent.cancel(r.Context(), r.holder.url, c.first) })
	case killed:
		r.holder.kill()
		r.holder = r.startHolder(1)
	case restarted:
		r.holder.kill()
		r.holder = r.startHolder(0)
	}
	r.each(func(c *cell) error {
		if r.ending == timedOut || r.ending == waitedOut {
			// An agent that is not listening cannot tell, so this goes by the one that is.
			c = r.cells[slices.IndexFunc(r.cells, func(c *cell) bool { return c.conduct == waits && !c.cutFirst })]
		}
		endsNow := c.conduct != stalls && c.conduct != waitsLonger && c.landing != after
		if endsNow && !within(r.timeout()+patience, c.first.ended) {
			return errors.New("the call did not end")
		}
		return nil
	})
}

// reactAndLand lets the agent retry and the operator revoke. A late effect then lands at the worst time.
func (r *row) reactAndLand(c *cell) error {
	if c.conduct == retries {
		for range repeats {
			if err := r.ask(c, "key"); err != nil {
				return err
			}
			pause.For(r.Ctx, repeatInterval)
		}
	}
	if c.conduct == waitsLonger {
		c.script.answer()
	}
	if !c.cutFirst {
		if err := r.cut(c); err != nil {
			return err
		}
	}
	within(lateness, c.acknowledgement)
	c.script.finish()
	if r.actsInDatabase {
		return r.database.release(r.Ctx, c.name)
	}
	return nil
}

// awaitAdapter waits for the revokes that should need neither a declaration nor a person.
func (r *row) awaitAdapter(c *cell) error {
	if c.isDefinite() || r.resolves != nil && r.resolves(c.situation) {
		c.overdue = !within(patience, c.acknowledgement)
	}
	return nil
}

// awaitDeclaration waits for the other revokes. A person ends those whose holder is not proved to have stopped.
func (r *row) awaitDeclaration(c *cell) error {
	unproved := r.ending == killed || r.ending == restarted && !r.holdsLock ||
		r.ending == cancelled && r.cancelProvesNothing
	if !unproved && !c.overdue {
		c.overdue = !within(patience, c.acknowledgement)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		// A permit may settle meanwhile, so an error only means another look.
		page, _ := r.Client.ListPermits(r.Ctx, &apiv1.ListPermitsRequest{Root: c.name})
		for _, p := range page.GetPermits() {
			_, _ = r.Client.SettlePermit(r.Ctx, &apiv1.SettlePermitRequest{
				Permit: p.Permit, Outcome: "unknown", UpstreamFinished: true, Note: "the upstream has finished",
			})
		}
		if within(time.Second, c.acknowledgement) {
			return nil
		}
	}
	return errors.New("not even a person could end the revoke")
}

// tryAfterwards has the revoked agent send its old key and a new one.
func (r *row) tryAfterwards(c *cell) error {
	c.first.hangUp()
	return errors.Join(r.ask(c, "key"), r.ask(c, "another-key"))
}

// ask sends a further call, which the upstream never keeps waiting, and reads its answer.
func (r *row) ask(c *cell, key string) error {
	if !within(patience, c.agent.send(r.Context(), r.holder.url, key, true).ended) {
		return errors.New("a further call did not end")
	}
	return nil
}

// timeout is how long the holder gives the upstream.
func (r *row) timeout() time.Duration {
	switch {
	case r.ending == timedOut && r.command != nil:
		return shortTimeout
	case r.ending == timedOut:
		return time.Minute
	}
	return cmp.Or(r.shippedTimeout, time.Minute)
}

// setProxy returns once every node has what the row needs. Any other row runs on the shipped settings.
func (r *row) setProxy() {
	request := &apiv1.SetServiceRequest{Service: string(r.ending), Settings: map[ending]*apiv1.ProxySettings{
		timedOut: {TimeoutMs: uint32(r.timeout().Milliseconds())},
		moved:    {Upstream: r.upstream.URL},
		queued: {AllowHeaders: []string{tenantHeader}, Jobs: &apiv1.Jobs{
			Url: jobHeader, Field: "state", Committed: []string{"done"}, Refused: []string{"rejected"},
		}},
	}[r.ending]}
	localtest.Eventually(r.T, func() error {
		reply, err := r.Client.Cluster(client.Options{}).SetService(r.Ctx, request)
		if len(reply.GetUnconfirmed()) > 0 {
			return errors.New("some nodes have not confirmed the settings")
		}
		return err
	})
}

func (r *row) waitReady() {
	localtest.Eventually(r.T, func() error {
		ctx, cancel := context.WithTimeout(r.Ctx, patience)
		defer cancel()
		return r.Cluster.WaitReady(ctx)
	})
}

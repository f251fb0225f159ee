//go:build integration

package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
)

func scopeOf(db *pgguard.DB) string {
	return db.Transaction(pgx.TxOptions{}, nil).(guard.Scoped).VoidScope()
}

func TestTwoPromotionsToOneTimelineAreTwoServers(t *testing.T) {
	r := start(t)
	b, c := r.pg.StartStandby(), r.pg.StartStandby()
	b.Promote()
	c.Promote()
	atB, atC := r.open(b.Pool), r.open(c.Pool)
	attempt := guard.Attempt{ID: "a", VoidScope: scopeOf(atB)}
	if _, err := atC.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil); !guard.IsNotDone(err) {
		t.Errorf("an attempt that was admitted for B got %v at C", err)
	}
	c.Want("0", "SELECT count(*) FROM notes")
	if found, err := atC.Resolve(r.Ctx, guard.Attempt{ID: "b", VoidScope: attempt.VoidScope}); err == nil {
		t.Errorf("C calls an attempt of B %s", found.Outcome)
	}

	// B keeps its identity through a crash, and still voids what release 0.4.0 admitted for its timeline.
	r.Must(b.Crash(r.Ctx))
	atB = r.open(b.Connect(nil))
	timeline := strings.Join(strings.Split(attempt.VoidScope, "/")[:4], "/")
	for id, scope := range map[string]string{"new": attempt.VoidScope, "old": timeline} {
		if found, err := atB.Resolve(r.Ctx, guard.Attempt{ID: id, VoidScope: scope}); found.Outcome != ident.Failed {
			t.Errorf("%s resolves as %q (%v)", scope, found.Outcome, err)
		}
	}
}

func TestARunningCopyDoesNotSpeakForTheOriginal(t *testing.T) {
	r := start(t)
	original := r.open(r.pg.Pool)
	beforeTheCopy := scopeOf(original)
	other := r.pg.StartStandby()
	r.Must(other.Detach(r.Ctx))
	atCopy := r.open(other.Connect(nil))
	r.Until("the original has a new mark", func() bool { return scopeOf(original) != beforeTheCopy })

	for name, c := range map[string]struct{ own, foreign *pgguard.DB }{
		"the original's": {original, atCopy}, "the copy's": {atCopy, original},
	} {
		attempt := guard.Attempt{ID: name, VoidScope: scopeOf(c.own)}
		if found, err := c.foreign.Resolve(r.Ctx, attempt); err == nil {
			t.Errorf("the other server calls %s attempt %s", name, found.Outcome)
		}
		_, err := c.foreign.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil)
		if !guard.IsNotDone(err) || errors.Is(err, guard.ErrVoided) {
			t.Errorf("%s attempt got %v at the other server", name, err)
		}
		if found, err := c.own.Resolve(r.Ctx, attempt); found.Outcome != ident.Failed {
			t.Errorf("%s attempt resolves as %q (%v) at its own server", name, found.Outcome, err)
		}
	}
}

func TestACopyAtAnotherAddressDoesNotSpeakForAnAttemptThatWasOpenWhenItWasTaken(t *testing.T) {
	r := start(t)
	original := r.open(r.pg.Pool)
	attempt := guard.Attempt{ID: "a", VoidScope: scopeOf(original)}
	other := r.pg.StartStandby()
	r.Must(other.Detach(r.Ctx))
	atCopy := r.open(other.Connect(nil))

	_, err := atCopy.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil)
	if !guard.IsNotDone(err) {
		t.Errorf("at the copy the attempt got %v", err)
	}
	if found, err := atCopy.Resolve(r.Ctx, guard.Attempt{ID: "b", VoidScope: attempt.VoidScope}); err == nil {
		t.Errorf("the copy calls an attempt %s", found.Outcome)
	}
	_, err = original.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil)
	r.Must(err)
}

func TestSerializableEffectsDoNotConflictOverAPromotedServersIdentity(t *testing.T) {
	r := start(t)
	standby := r.pg.StartStandby()
	standby.Promote()
	db, release := r.open(standby.Pool), make(chan struct{})
	var waits []func() error
	for i := range 3 {
		reached, id := make(chan struct{}), strconv.Itoa(i)
		effect := db.Transaction(pgx.TxOptions{IsoLevel: pgx.Serializable}, held(note(id), reached, release))
		waits = append(waits, background(func() error {
			_, err := effect.Act(r.Ctx, guard.Attempt{ID: id}, nil)
			return err
		}))
		<-reached
	}
	close(release)
	for _, wait := range waits {
		r.Must(wait())
	}
}

func TestACommitThatNoStandbyHasConfirmedDecidesNothing(t *testing.T) {
	// The first hides the server's warning. The second lets the test's own statements pass.
	r := start(t, "client_min_messages=error", "synchronous_commit=local", "synchronous_standby_names=absent")
	db := r.open(r.pg.Pool)
	cancelWaits := func(call func() error) error {
		ended := make(chan error, 1)
		go func() { ended <- call() }()
		r.Until("the call has ended", func() bool {
			r.pg.Exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			return len(ended) > 0
		})
		return <-ended
	}
	err := cancelWaits(func() error { return r.act(db, "a", note("only on the primary")) })
	if guard.KindOfError(err) != guard.NoAnswer {
		t.Errorf("the attempt ended with %v", err)
	}
	for _, id := range []string{"a", "never made"} {
		err := cancelWaits(func() error {
			_, err := db.Resolve(r.Ctx, guard.Attempt{ID: id})
			return err
		})
		if err == nil {
			t.Errorf("the resolver decided %q with a row that no standby has", id)
		}
	}
}

func TestAttemptsOfASilentServerLeaveTheResolverItsConnections(t *testing.T) {
	r := start(t)
	const silentPort = 1
	var dials atomic.Int64
	db := r.open(r.pg.Connect(func(c *pgxpool.Config) {
		dial := c.ConnConfig.DialFunc
		c.ConnConfig.Fallbacks = []*pgconn.FallbackConfig{{Host: c.ConnConfig.Host, Port: silentPort}}
		c.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if _, port, _ := net.SplitHostPort(address); port != strconv.Itoa(silentPort) {
				return dial(ctx, network, address)
			}
			dials.Add(1)
			<-ctx.Done()
			return nil, errors.New("the host is silent")
		}
	}))
	var stuck sync.WaitGroup
	defer stuck.Wait()
	ctx, giveUp := context.WithCancel(r.Ctx)
	defer giveUp()
	for i := range 100 {
		stuck.Go(func() {
			_, _ = db.Resolve(ctx, guard.Attempt{ID: fmt.Sprint("old ", i), VoidScope: "postgres/1/00000001/5"})
		})
	}
	r.Until("the old primary is being looked for", func() bool { return dials.Load() > 0 })
	for i := range 20 {
		r.resolves(db, fmt.Sprint("new ", i), ident.Failed)
	}
	if got := dials.Load(); got != 1 {
		t.Errorf("the old primary was looked for %d times at once", got)
	}
}

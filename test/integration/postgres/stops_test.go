//go:build integration

package postgres

import (
	"testing"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/reason"
)

func TestAStopVoidsOnlyItsOwnCarriersTransaction(t *testing.T) {
	r := start(t)
	db, carriers, release := r.open(r.pg.Connect(nil)), r.Root("run", 2, service), make(chan struct{})
	var calls []func() error
	for i, text := range []string{"stopped", "sibling"} {
		reached := make(chan struct{})
		calls = append(calls, background(func() error {
			_, err := r.do(db, carriers[i], "k", held(note(text), reached, release))
			return err
		}))
		<-reached
	}
	stop := r.StopCarrier(carriers[0].Id)
	close(release)
	if calls[0]() == nil {
		t.Error("the stopped carrier's transaction has succeeded")
	}
	r.Must(calls[1]())
	_, err := r.do(db, carriers[0], "k", note("again"))
	r.Want(err, reason.Revoked)
	r.pg.Want("{sibling}", "SELECT array_agg(body) FROM notes")
	r.Certified(stop, carriers[0], certificate.Rejected, 0)
}

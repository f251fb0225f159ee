package archive

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// positionPatience is how long a restore point waits for a group's uploads.
	positionPatience = 2 * time.Second
	maxAskers        = 16
)

// asker waits for a batch to be uploaded.
type asker struct {
	want  *pb.Position
	until replica.Instant
	reply replica.Answer[*pb.Position]
}

var (
	errSuspect   = errors.New("it has yet to rule out a rollback")
	errSweeping  = errors.New("it is copying all that it has to the archive")
	errUnaudited = errors.New("it has not been able to check what the store has")
)

// notReady says why the group's batches must not go into a restore point.
func (w *Worker) notReady() error {
	switch {
	case w.config == nil:
		return errNoArchive
	case w.host.Leader.Suspect():
		return errSuspect
	case w.host.Stream.state.WholeFrom == 0:
		return cmp.Or(w.move.failure, w.ship.failure, errSweeping)
	}
	return w.auditor.lacks
}

func refusePosition(reply replica.Answer[*pb.Position], cause error) {
	reply(nil, reason.Unavailable.Errorf("%s", failureText(cause)))
}

// Position uploads all that the group has applied, and answers with the last batch.
func (w *Worker) Position(reply replica.Answer[*pb.Position]) {
	// A deposed leader would call its batches all, and lack rows that a shard has certified.
	w.host.Leader.Read(func() {
		if err := w.notReady(); err != nil || len(w.askers) >= maxAskers {
			refusePosition(reply, cmp.Or(err, errSlow))
			return
		}
		s := w.host.Stream
		want := &pb.Position{Batch: s.state.Sealed}
		if s.hasNews() || w.sweeper.unsealed {
			want.Batch, w.seal.dueAt = s.Open(), 0
		} else {
			want.KnownUntilMs = s.knownAt(w.host.Leader.WallTime().UnixMilli())
		}
		w.shipSoon()
		w.askers = append(w.askers, asker{want, w.host.Leader.Now() + positionPatience, reply})
	})
}

// answerAskers names only batches that the log knows to be uploaded. The next leader may upload any other again,
// with a key that the point lacks.
func (w *Worker) answerAskers(now replica.Instant) replica.Instant {
	shipped := w.host.Stream.state.Shipped
	w.askers = slices.DeleteFunc(w.askers, func(a asker) bool {
		uploaded, err := shipped >= a.want.Batch, w.notReady()
		switch {
		case err != nil:
			refusePosition(a.reply, err)
		case uploaded && w.auditor.passed:
			a.reply(w.describe(a.want), nil)
		case now < a.until:
			return false
		case w.auditor.passed:
			a.reply(w.describe(&pb.Position{Batch: shipped, Behind: true}), nil)
		default:
			refusePosition(a.reply, cmp.Or(w.ship.failure, errUnaudited))
		}
		return true
	})
	if len(w.askers) == 0 {
		return replica.Never
	}
	if w.uploaded > shipped && !w.logging {
		w.logging = true
		w.Propose(&pb.ArchiveEntry{}, func() { w.logging = false })
	}
	return w.askers[0].until
}

// describe adds what only the group's own nodes are sure to know: a service that is added gets keys that the
// authority's nodes lack.
func (w *Worker) describe(p *pb.Position) *pb.Position {
	p.Keys, p.Setup = map[string][]byte{}, withoutSecrets(w.config.Setups[w.host.Group.Service])
	for _, key := range w.config.Trust.Keys {
		if key.Signer == SignerOf(w.host.Group) {
			p.Keys[key.ID] = key.PublicKey
		}
	}
	return p
}

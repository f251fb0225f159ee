package sink

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A stray is a call that may still land although it has no open permit: its permit was abandoned, or was lost with its
// cluster. It forces each suspension of the service until a person confirms that it has ended.
//
// The audit log is the only record of them. Every version has written each abandonment there, a partition's log never
// leaves for the archive as rows do, and a restore keeps it.

const (
	actionAbandon      = "abandon"
	actionConfirmEnded = "confirm-ended"
)

// strays follows from the audit log, and names calls as its events' targets do.
type strays struct {
	// ended has every abandoned attempt, and says whether its end is confirmed. It has the lost calls once theirs is.
	ended map[string]bool
	// mayLand has the abandoned attempts whose end is not confirmed, oldest first.
	mayLand []string
}

func (s *strays) add(attemptID string) {
	if !s.ended[attemptID] {
		s.ended[attemptID], s.mayLand = false, append(s.mayLand, attemptID)
	}
}

// lostCalls names the calls of the clusters before this one. Each restore makes a new cluster, and so a new name.
func (n Names) lostCalls() string { return n.Cluster + "-" + n.Group.Name + "-lost" }

func (m *machine) loadStrays() {
	m.strays.ended = map[string]bool{}
	for event := range m.audit.WithAction(actionConfirmEnded) {
		m.strays.ended[event.Target] = true
	}
	for event := range m.audit.WithAction(actionAbandon) {
		m.strays.add(event.Target)
	}
}

// applyConfirmEnded lets the first word about each call stand.
func (m *machine) applyConfirmEnded(entry replica.Entry) {
	word := &pb.ConfirmEnded{}
	if err := store.Decode(entry.Data[1:], word); err != nil {
		panic(fmt.Sprintf("sink: entry %d: %v", entry.Index, err))
	}
	targets := word.AttemptIds
	if word.LostCalls {
		targets = append(targets, m.names.lostCalls())
	}
	for _, target := range targets {
		if !m.strays.ended[target] {
			m.strays.ended[target] = true
			m.audit.Append(&apiv1.AuditEvent{
				TimeMs: word.TimeMs, Actor: word.Actor, Action: actionConfirmEnded, Target: target, Detail: word.Note,
			})
		}
	}
	m.strays.mayLand = slices.DeleteFunc(m.strays.mayLand, func(id string) bool { return m.strays.ended[id] })
}

// takeConfirmEnded refuses only with a quorum, since a deposed leader may have missed an abandonment.
func (r *role) takeConfirmEnded(request *pb.ConfirmEnded, reply replica.Answer[*pb.Empty]) {
	for _, id := range request.AttemptIds {
		if _, abandoned := r.strays.ended[id]; !abandoned {
			r.leader.Read(func() { reply(nil, ErrNotAbandoned(id)) })
			return
		}
	}
	if request.DryRun {
		reply(&pb.Empty{}, nil)
		return
	}
	word := proto.CloneOf(request)
	word.TimeMs = r.leader.WallTime().UnixMilli()
	r.leader.Propose(store.AppendEncoded([]byte{entryConfirmEnded}, word), func(any) { reply(&pb.Empty{}, nil) })
}

// ErrNotAbandoned refuses to confirm the end of an attempt.
func ErrNotAbandoned(attemptID string) error {
	return reason.NotFound.Errorf("no abandoned permit has the attempt's id %.200q, so nothing was confirmed; "+
		"`rootfence audit --action abandon` lists them", attemptID)
}

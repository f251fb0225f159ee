package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	maxWatches = 4*limits.Nodes + 2*maxEdges
	// watchTick rounds the ends of watches, so that one confirmation of the leadership answers many.
	watchTick = 250 * time.Millisecond
)

type role struct {
	machine *machine
	leader  replica.Leader
	// proposed is the state once all proposals are applied. Changes are decided against it.
	proposed *pb.ControlState
	// proposedIDs has the EventId of each proposal that is not yet applied.
	proposedIDs map[string]bool
	watches     []watch
	// holdEnds says when each hold expires, by its id.
	holdEnds map[string]replica.Instant
	// edges has what this leader has heard from each edge, by its holder.
	edges  map[string]edgePoll
	keeper keeper
}

type watch struct {
	version uint64
	until   replica.Instant
	reply   replica.Answer[*pb.ControlState]
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	switch request := request.(type) {
	case *pb.WatchControl:
		r.watch(request, r.prolongingWait(replica.AnswerTo(request, reply)))
	case *pb.FindEdgesBehind:
		r.leader.Read(func() { reply(r.edgesBehind(request.Version), nil) })
	case *pb.ChangeControl:
		r.change(request, replica.AnswerTo(request, reply))
	case *pb.ChangeServiceSuspensions:
		r.changeSuspensions(request, replica.AnswerTo(request, reply))
	case *pb.KeepCut:
		r.keepCut(request, replica.AnswerTo(request, reply))
	case *pb.RaiseVersion:
		r.raiseVersion(request, replica.AnswerTo(request, reply))
	case *pb.Repair:
		r.repair(request, replica.AnswerTo(request, reply))
	case *pb.Founded:
		r.founded(request, replica.AnswerTo(request, reply))
	case *pb.ConfiguredHeaders:
		edit := func(d *draft) error { return d.noteHeaders(request) }
		r.note(request.Service, edit, replica.AnswerTo(request, reply))
	case *pb.FirstUpstream:
		edit := func(d *draft) error { return d.noteFirstUpstream(request) }
		r.note(request.Service, edit, replica.AnswerTo(request, reply))
	case *pb.NoteToolServer:
		r.noteToolServer(request, replica.AnswerTo(request, reply))
	case *pb.NoteSecrets:
		r.noteSecrets(request, replica.AnswerTo(request, reply))
	case *pb.Observation:
		r.advanceObservation(request, replica.AnswerTo(request, reply))
	case *pb.RecordEvent:
		r.propose(&pb.ControlEntry{Event: request.Event, EventId: request.Id}, func() { reply(&pb.Empty{}, nil) })
	case *pb.GetScrub:
		r.leader.Read(func() { reply(r.machine.scrub(), nil) })
	case *pb.Scrub:
		r.saveScrub(request, replica.AnswerTo(request, reply))
	case *pb.ListAudit:
		r.leader.Read(func() { reply(r.machine.audit.List(request), nil) })
	default:
		reply(nil, reason.Invalid.Errorf("the control group does not answer a %T", request))
	}
}

// watch holds a poll until there is news, or its time is up.
func (r *role) watch(request *pb.WatchControl, reply replica.Answer[*pb.ControlState]) {
	if len(r.watches) >= maxWatches {
		reply(nil, reason.Overloaded.Errorf("the control group holds %d polls already; try again", maxWatches))
		return
	}
	if request.Edge != nil && !r.hearEdge(request) {
		r.joinEdge(request.Edge, reply)
		return
	}
	wait := min(time.Duration(request.WaitMs)*time.Millisecond, pollWait)
	r.watches = append(r.watches, watch{request.Version, (r.leader.Now() + wait).Truncate(watchTick), reply})
}

// change answers through the log even when nothing changes, since the answer may
// rest on a proposal that is not yet committed.
func (r *role) change(change *pb.ChangeControl, reply replica.Answer[*pb.ControlState]) {
	if !r.leader.Suspect() {
		r.revokeKeptKeys()
	} else if change.GetRevokeKey() != nil {
		r.keepKeyRevoke(change, reply)
		return
	}
	id := changeEventID(r.proposed, change)
	if r.hasTaken(id) {
		r.answerRepeat(reply)
		return
	}
	next, event, err := Decide(r.proposed, change, r.leader.WallTime())
	if err == nil && change.GetRevokeKey() == nil {
		err = r.checkRoom(next)
	}
	if err != nil {
		r.propose(&pb.ControlEntry{}, func() { reply(nil, err) })
		return
	}
	entry := &pb.ControlEntry{Event: event, EventId: id}
	if event != nil {
		entry.State, r.proposed = next, next
	}
	r.propose(entry, func() { reply(next, nil) })
}

// answerRepeat gives the newest state, once the request's first attempt is committed.
func (r *role) answerRepeat(reply replica.Answer[*pb.ControlState]) {
	state := r.proposed
	r.propose(&pb.ControlEntry{}, func() { reply(state, nil) })
}

// maxState leaves half of an entry, which has the whole state, for the small changes that are never refused.
const maxState = replica.MaxFrame / 2

// checkRoom is needed since each service's limits, times the number of services, are far more than an entry.
func (r *role) checkRoom(next *pb.ControlState) error {
	if size := proto.Size(next); size > maxState && size > proto.Size(r.proposed) {
		return reason.TooLarge.Errorf("the cluster's settings would take over %d MiB, which is the limit; "+
			"shorten the services' patterns, declarations or lists of headers", maxState>>20)
	}
	return nil
}

func (r *role) propose(entry *pb.ControlEntry, applied func()) {
	entry.Format = format
	if entry.EventId != "" {
		r.proposedIDs[entry.EventId] = true
	}
	r.leader.Propose(store.Encode(entry), func(any) {
		delete(r.proposedIDs, entry.EventId)
		applied()
	})
}

// Step ends old holds, makes the kept cuts, and answers the watches that have news or have waited long enough.
func (r *role) Step() replica.Instant {
	now, version := r.leader.Now(), r.machine.state().Version
	wake := min(r.expireHolds(now), r.dropSilentEdges(now), r.makeKeptCuts(now))
	var due []watch
	held := r.watches[:0]
	for _, w := range r.watches {
		if w.version < version || w.until <= now {
			due = append(due, w)
		} else {
			held, wake = append(held, w), min(wake, w.until)
		}
	}
	r.watches = held
	if len(due) > 0 {
		r.leader.Read(func() { r.answer(due) })
	}
	return wake
}

func (r *role) answer(watches []watch) {
	state := r.machine.state()
	for _, w := range watches {
		if w.version < state.Version {
			w.reply(state, nil)
		} else {
			w.reply(&pb.ControlState{Format: format, Version: state.Version}, nil)
		}
	}
}

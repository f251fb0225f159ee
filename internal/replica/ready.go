package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxWritesBehind bounds how far a leader may run ahead of its own disk.
const maxWritesBehind = 64

// startRaft makes the library's node from the log, the term and the vote.
func (r *replica) startRaft() {
	must(r.log.SetHardState(&raftpb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)}))
	r.raft = newRaftAdapter(r.node.self, r.log, r.applied.index, r.logger)
	r.unapplied = unapplied{}
	r.postponeCampaign()
}

func (r *replica) onMessage(from topology.NodeID, e envelope, m *raftpb.Message) {
	if !r.admit(from, e) {
		return
	}
	if r.raft == nil {
		r.overhear(from, m)
		return
	}
	if !r.allow(from, m) {
		return
	}
	if e.health&healthSuspect == 0 && r.holdsHistoryOf(m) {
		r.restart.clear()
	}
	deposed := r.state == raft.StateLeader && m.GetTerm() > r.term
	r.raft.feed(m)
	if deposed {
		r.advance() // The Role must not take the requests that are next in the mailbox.
		if m.GetType() == raftpb.MsgAppResp {
			// Most likely a member came back with an old disk, and nobody else leads.
			r.campaignAt = 0
		}
	}
}

// advance carries out what raft wants done, and reports whether a Role may have more to do.
// It applies one bounded batch, so that a long catch-up does not starve the mailbox.
func (r *replica) advance() (progressed bool) {
	if r.raft == nil {
		return false
	}
	if !r.raft.HasReady() {
		return r.applyIfDue() && r.state == raft.StateLeader
	}
	ready := r.raft.Ready()
	newTerm := r.observe(&ready)
	for i, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.persist(m.Entries, newTerm, m.Responses)
		case raftpb.MsgStorageApply:
			r.unapplied.add(m, r.now)
		case raftpb.MsgSnap:
			r.sender.begin(topology.NodeID(m.GetTo()))
		default:
			if !r.onlyCarriesCommit(m) && !r.needlessHeartbeat(m) {
				r.shortenProbe(m, ready.Messages[i+1:])
				r.sendMessage(m)
			}
		}
	}
	r.spare.hurried, progressed = false, r.applyIfDue()
	if r.leadership != nil {
		progressed = r.leadership.finishReads(ready.ReadStates) || progressed
	}
	return progressed && r.state == raft.StateLeader
}

// observe copies raft's state, and ends a leadership before another leader's entries are applied.
func (r *replica) observe(ready *raft.Ready) (newTerm bool) {
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		newTerm = hard.GetTerm() != r.term
		if hard.GetVote() != 0 && (newTerm || hard.GetVote() != r.vote) {
			r.votedAt = r.node.shell.Now()
			r.postponeCampaign()
		}
		r.term, r.vote, r.commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	if soft := ready.SoftState; soft != nil {
		r.changeLeader(soft.RaftState, topology.NodeID(soft.Lead))
	} else if newTerm {
		r.changeLeader(r.state, r.leader)
	}
	return newTerm
}

// onlyCarriesCommit picks out the empty appends that would double the traffic.
// The next append or heartbeat carries the commit index anyway.
func (r *replica) onlyCarriesCommit(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || len(m.Entries) > 0 {
		return false
	}
	to := topology.NodeID(m.GetTo())
	progress, p := r.raft.progressOf(to), r.peer(to)
	switch {
	case progress.State != tracker.StateReplicate:
		return false
	case progress.Match < m.GetIndex() && r.ticks >= p.nextProbe:
		// Now and then one must pass, because that is how raft finds out that an append was lost.
		p.nextProbe = r.ticks + 1
		return false
	}
	return true
}

// needlessHeartbeat picks out the heartbeats to a follower that appends are reaching anyway. One that
// confirms a read has a context, and must pass.
func (r *replica) needlessHeartbeat(m *raftpb.Message) bool {
	p := r.peer(topology.NodeID(m.GetTo()))
	const recently = tickInterval / 2
	return m.GetType() == raftpb.MsgHeartbeat && len(m.Context) == 0 &&
		r.now-p.appendedAt < recently && r.now-p.heard < recently
}

// outgoing is a frame of Raft's that is ready to leave, or nothing.
type outgoing struct {
	to    topology.NodeID
	frame []byte
}

func (o outgoing) send(n *Node) {
	if o.frame != nil {
		n.send(o.to, LaneRaft, o.frame)
	}
}

func (r *replica) frameMessage(m *raftpb.Message) outgoing {
	to := topology.NodeID(m.GetTo())
	frame := r.beginFrame(frames.Raft, to, messageSize(m))
	if frame == nil {
		return outgoing{}
	}
	return outgoing{to, appendMessage(frame, m)}
}

// persist writes entries or a new term, and delivers the responses once those and
// all earlier writes are durable. A new commit index or vote alone is not written.
func (r *replica) persist(entries []*raftpb.Entry, newTerm bool, responses []*raftpb.Message) {
	must(r.log.Append(entries))
	var rec *record
	if len(entries) > 0 || newTerm {
		rec = r.record(entries)
	}
	var local, stable []*raftpb.Message
	var remote []outgoing
	for _, m := range responses {
		switch {
		case topology.NodeID(m.GetTo()) != r.node.self:
			remote = append(remote, r.frameMessage(m))
		case rec == nil && m.GetType() == raftpb.MsgStorageAppendResp:
			// It repeats the one that waits for the last record.
		case m.GetType() == raftpb.MsgStorageAppendResp && r.leadership != nil && r.writes < maxWritesBehind:
			// Raft applies only what it takes to be stable here. The leader's own vote for the entries
			// is another message, which waits for the sync, so they commit on any majority and no sooner.
			stable = append(stable, m)
		default:
			local = append(local, m)
		}
	}
	if rec != nil || r.writes > 0 && len(local)+len(remote) > 0 {
		r.write(rec, local, remote)
		r.raft.feed(stable...)
		return
	}
	for _, o := range remote {
		o.send(r.node)
	}
	r.raft.feed(local...)
}

// record describes the replica's state, and entries that are in its log.
func (r *replica) record(entries []*raftpb.Entry) *record {
	r.committed = later(r.committed, r.log.at(r.commit))
	rec := &record{group: r.id, term: r.term, committed: r.committed, entries: entries}
	if len(entries) > 0 {
		rec.previous = r.log.at(entries[0].GetIndex() - 1)
	}
	return rec
}

// write has the writer itself send the remote responses. So a follower need not
// wake for the sync, and learns of it with its next message.
func (r *replica) write(rec *record, local []*raftpb.Message, remote []outgoing) {
	priority, generation := Internal, r.generation
	if r.state == raft.StateFollower && !r.unapplied.exceeds(1, r.now) && !r.receiver.isReplaying() {
		priority = Quiet
	}
	r.writes++
	r.restart.kept = r.keepsake()
	job := write{record: rec, group: r.id, keepsake: r.restart.kept, queued: r.node.shell.Now()}
	job.durable = func() {
		for _, o := range remote {
			o.send(r.node)
		}
		r.mailbox.Post(priority, func() {
			r.writes--
			if generation == r.generation && len(local) > 0 {
				r.raft.feed(local...)
			}
		})
	}
	r.node.writer.submit(job)
}

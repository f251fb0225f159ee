package replica

import (
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A process that is killed leaves no farewell. So before a replica acknowledges a write, it notes its run, term and
// last entry in the machine's memory, where no copy of the data directory can bring an earlier note back. This
// *keepsake* shows the next run whether its disk has all that the killed run promised.
//
// A later run may have taken place on another machine, and promised more. So the voters that make a majority with this
// replica must each say that the keepsake's run was the last that they met. Any later run has met one of them.
// model/keepsake.pml checks this.

// Keepsakes is memory that outlives the process. No reboot and no copy may bring back what it held earlier.
type Keepsakes interface {
	// Take returns what was last kept, or nothing, and forgets it.
	Take() []byte
	// Keep replaces the content, and does not keep the slice. It may forget everything instead.
	// It fails only if earlier content may remain.
	Keep(content []byte) error
}

// keepsake is all that a run has promised. The zero value says nothing.
type keepsake struct {
	run, term uint64
	last      position
}

// keepsake returns what holds once the writes so far are durable.
func (r *replica) keepsake() keepsake {
	// A replica has no raft after its farewell, which another machine could use. The floor is only in memory.
	// Before the sixth version, a run of an earlier release could come between, and leave the keepsake as it is.
	if r.raft == nil || r.restart.underFloor(r.log.last()) || r.version < topology.SixthVersion {
		return keepsake{}
	}
	return keepsake{r.restart.own, r.term, r.log.last()}
}

// tickKeepsake is for what changes without a write, such as the version, or the log by a snapshot.
func (r *replica) tickKeepsake() {
	if r.restart.kept != r.keepsake() {
		r.write(nil, nil, nil)
	}
}

// lastMet names the peer's previous run in the form of a farewell with no witnesses, or is nil.
func (r *replica) lastMet(p *peer) *farewell {
	// An earlier release would take it for its farewell, whatever members it names.
	if p.previousRun == 0 || !r.membersAreSettled() || r.version < topology.SixthVersion {
		return nil
	}
	return r.nameRun(p.previousRun)
}

func (r *replica) nameRun(run uint64) *farewell {
	return &farewell{run: run, voters: r.members.voters, mapVersion: r.members.mapVersion}
}

// wasOnlyKilled reports that the disk has all that the last run promised, and that no other run has come between.
func (rule *restartRule) wasOnlyKilled() bool {
	r, k := rule.replica, rule.found
	if k.run == 0 || r.term < k.term || !r.log.has(k.last) || r.incomplete() || r.recovery.HidesEntries() ||
		!r.membersAreSettled() {
		return false
	}
	agreeing := 0
	for _, id := range r.members.voters {
		if id == r.node.self || rule.peer(id).returned.matches(r.nameRun(k.run)) {
			agreeing++
		}
	}
	return 2*agreeing > len(r.members.voters)
}

// keep notes the keepsakes of the writes that have just become durable, before any of them is acknowledged.
func (w *writer) keep() error {
	memory, changed := w.node.config.Keepsakes, false
	for _, job := range w.queue {
		if !job.trial && w.keepsakes[job.group] != job.keepsake {
			w.keepsakes[job.group], changed = job.keepsake, true
		}
	}
	if !changed || memory == nil {
		return nil
	}
	// The number of the log's last batch has the form of a keepsake of no group.
	w.encodedKeepsakes = codec.AppendNumbers(w.encodedKeepsakes[:0], 0, 0, 0, 0, w.log.LastBatch())
	for id, k := range w.keepsakes {
		w.encodedKeepsakes = codec.AppendNumbers(w.encodedKeepsakes,
			uint64(id), k.run, k.term, k.last.term, k.last.index)
	}
	return memory.Keep(w.encodedKeepsakes)
}

// takeKeepsakes gives each group what the last process has kept for it, and returns that process's last batch.
func takeKeepsakes(memory Keepsakes, recovered map[topology.GroupID]*recoveredLog) (lastBatch uint64) {
	if memory == nil {
		return 0
	}
	for r := (&codec.Reader{Rest: memory.Take()}); len(r.Rest) > 0 && !r.Failed; {
		switch id, k := topology.GroupID(r.Uvarint()), (keepsake{r.Uvarint(), r.Uvarint(), readPosition(r)}); {
		case r.Failed:
		case id == 0:
			lastBatch = k.last.index
		case recovered[id] != nil:
			recovered[id].keepsake = k
		}
	}
	return lastBatch
}

package archive

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
)

// A leader keeps looking whether the store still has what the group wrote. A store that was moved, or has lost its
// last seconds, would otherwise keep a hole that no restore gets past.

const (
	// minAuditPause and periodsPerAudit bound the listings that an audit costs.
	minAuditPause   = 250 * time.Millisecond
	periodsPerAudit = 2
	// A leader remembers up to keptPacks packs, and looks for packsPerAudit at a time.
	keptPacks     = 4096
	packsPerAudit = 4
	// It learns those of the leaders before it from rootsPerAudit roots at a time.
	rootsPerAudit = 1024
)

type auditor struct {
	// passed says that the store had every batch that a restore reads, and that nothing has put that in doubt since.
	passed bool
	// failed is the last probe, if that found a loss. It is made again, since one wrong answer must not cost a sweep.
	failed *probe
	// lacks is the loss that both found, until the log says so.
	lacks error
	turn  uint64
	// doubts counts the calls of auditAll.
	doubts int
	packs  []uint64
	// learnFrom is the next key whose root may have a copy from an earlier leader, or nil when all have been read.
	learnFrom []byte
}

func (a *auditor) notePack(pack uint64) {
	a.packs = append(a.packs[max(len(a.packs)+1-keptPacks, 0):], pack)
}

// probe is one look at the store. It lists some batches, looks for some packs, and reads one of each whole.
type probe struct {
	first, last, whole uint64
	packs              []uint64
	// wholePack is set if packs is.
	wholePack uint64
}

// auditAll holds the group's position back until all the batches that a restore reads have been looked for.
func (w *Worker) auditAll() {
	w.auditor.passed, w.audit.dueAt = false, 0
	w.auditor.doubts++
}

// nextProbe takes turns between the batches that a restore reads, and one folder of those that only have rows.
func (w *Worker) nextProbe() *probe {
	a, s := &w.auditor, w.host.Stream.state
	if a.failed != nil {
		return a.failed
	}
	a.turn++
	p := &probe{first: s.RestoreFrom, last: w.uploaded, whole: s.WholeFrom + a.turn%(w.uploaded-s.WholeFrom+1)}
	if older := (s.RestoreFrom - s.WholeFrom) >> folderBits; a.passed && a.turn%2 == 0 {
		p.first = s.WholeFrom + (a.turn/2%(older+1))<<folderBits
		p.last = min(p.first+1<<folderBits, w.uploaded)
	}
	for i := range min(len(a.packs), packsPerAudit) {
		p.packs = append(p.packs, a.packs[(int(a.turn)*packsPerAudit+i)%len(a.packs)])
		p.wholePack = a.packs[int(a.turn)%len(a.packs)]
	}
	return p
}

// learnPacks reads which packs have copies of the roots that the group still has, and could upload again.
func (w *Worker) learnPacks(then func()) {
	host, from, sealedBefore, generation := w.host, w.auditor.learnFrom, w.sealedBefore, w.folder.Generation
	var packs []uint64
	next := from
	host.Leader.Offload(replica.Background, func() {
		if storedState(host.State).Sealed <= sealedBefore {
			return // The last checkpoint lacks some of what the earlier leaders did.
		}
		var roots []ident.Root
		next = nil
		host.State.Scan(from, []byte{host.AgainPrefix + 1}, func(key, _ []byte) bool {
			if len(roots) == rootsPerAudit {
				next = bytes.Clone(key)
			} else {
				roots = append(roots, ident.Root(key[1:]))
			}
			return next == nil
		})
		for _, root := range roots {
			for _, at := range host.CopiesOf(root, generation) {
				if at.GetGeneration() == generation {
					packs = append(packs, at.Pack)
				}
			}
		}
	}, func() {
		a := &w.auditor
		for _, pack := range packs {
			if len(a.packs) < keptPacks && !slices.Contains(a.packs, pack) {
				a.notePack(pack)
			}
		}
		if bytes.Equal(next, from) {
			host.Leader.CheckpointSoon()
		}
		a.learnFrom = next
		then()
	})
}

// canProbe reports that the group has uploaded the first batch that a restore reads, and knows of no loss.
func (w *Worker) canProbe() bool {
	s := w.host.Stream.state
	return w.auditor.lacks == nil && s.WholeFrom != 0 && w.uploaded >= s.RestoreFrom
}

func (w *Worker) auditStore() {
	if a := &w.auditor; w.canProbe() && a.learnFrom != nil && a.passed && w.host.Stream.state.Sealed > w.sealedBefore {
		w.learnPacks(w.probeStore)
	} else {
		w.probeStore()
	}
}

func (w *Worker) probeStore() {
	a, period := &w.auditor, w.config.period()
	if !w.canProbe() { // A sweep may have ended during learnPacks.
		w.end(&w.audit, min(period, firstPointPause), nil)
		return
	}
	p, doubts, again := w.nextProbe(), a.doubts, a.failed != nil
	folder := w.folder
	var err error
	w.start(uploadPoll, func() { err = folder.probe(p) }, func() {
		pause := max(periodsPerAudit*period, minAuditPause)
		switch {
		case IsLoss(err) && again:
			a.lacks, w.sweep.dueAt = err, 0
		case IsLoss(err):
			a.passed, a.failed, pause = false, p, period/2
		case err != nil:
			pause = period
		case again || doubts != a.doubts:
			a.failed, pause = nil, 0
		default:
			a.passed = true
		}
		w.end(&w.audit, pause, nil)
	})
}

func (f Folder) probe(p *probe) error {
	if err := f.HasBatches(p.first, p.last); err != nil {
		return err
	}
	for _, pack := range p.packs {
		if err := f.has(f.packName(pack)); err != nil {
			return err
		}
	}
	if len(p.packs) > 0 {
		if err := f.checkPack(p.wholePack); err != nil {
			return err
		}
	}
	batch, err := f.OpenSigned(p.whole, f.trust, f.signer)
	if err != nil {
		return err
	}
	return batch.CheckContent()
}

func (f Folder) has(name string) error {
	_, err := f.Store.Get(name, 0, 1)
	return err
}

// HasBatches returns an error unless the store has an object for each of these batches.
func (f Folder) HasBatches(first, last uint64) error {
	var listed []string
	for number := first; number <= last; number++ {
		folder, name := path.Split(f.batchName(number))
		var err error
		if number == first || number%(1<<folderBits) == 0 {
			listed, err = f.Store.List(path.Clean(folder))
		}
		// A listing may be older than the object.
		if _, found := slices.BinarySearch(listed, name); err == nil && !found {
			err = f.has(folder + name)
		}
		if err != nil {
			return fmt.Errorf("batch %d of %s: %w", number, f.Group, err)
		}
	}
	return nil
}

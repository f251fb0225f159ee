package ledger

import (
	"bytes"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// WarmBatch is the most lookups that one call of Warm takes.
const WarmBatch = 32

// Lookup names a coming Find, under the carrier's birth root.
type Lookup struct {
	Carrier ident.Carrier
	Key     []byte
}

// warmed is the lookups of the last Warm, with their fingerprints.
type warmed struct {
	// inputs has what each was hashed from, up to its end.
	inputs []byte
	ends   [WarmBatch + 1]int
	prints [WarmBatch]fingerprint
	// at is the one that was last asked for.
	at, count int
}

// Fingerprint returns a number that equal carriers and keys share, and others seldom do.
func (l *Ledger) Fingerprint(carrier ident.Carrier, key []byte) uint64 {
	return uint64(l.fingerprint(carrier, key))
}

// fingerprint spares a lookup that was warmed a second and a third hash, if it comes about in its turn.
func (l *Ledger) fingerprint(carrier ident.Carrier, key []byte) fingerprint {
	w, input := &l.warmed, l.hasher.spell(carrier, key)
	for i := w.at; i < min(w.at+3, w.count); i++ {
		if bytes.Equal(input, w.inputs[w.ends[i]:w.ends[i+1]]) {
			w.at = i
			return w.prints[i]
		}
	}
	return l.hasher.hash(input)
}

// WarmRoots brings into the processor's cache what Root will read for each lookup. It changes no answer.
func (l *Ledger) WarmRoots(lookups []Lookup) {
	var roots [WarmBatch]*RootLedger
	l.locate(lookups, &roots)
	var noise uint64
	for _, rl := range roots[:len(lookups)] {
		if rl != nil {
			noise += rl.touch()
		}
	}
	l.noise += noise
}

// locate finds the root that each lookup probably has, or nil.
func (l *Ledger) locate(lookups []Lookup, roots *[WarmBatch]*RootLedger) {
	var hashes [WarmBatch]uint64
	for i := range lookups {
		hashes[i] = l.cache.hash(lookups[i].Carrier.Birth)
	}
	var noise uint64
	for i := range lookups {
		noise += l.cache.byHash.home(hashes[i])
	}
	for i := range lookups {
		for number := range l.cache.byHash.candidates(hashes[i]) {
			roots[i] = l.cache.numbered(number)
			break
		}
	}
	l.noise += noise
}

// WarmFinds brings into the processor's cache what a Find of each lookup will read. It changes no answer.
//
// One lookup is a chain of reads that each wait for memory. Taking the same link
// of many chains at a time lets the waits overlap.
func (l *Ledger) WarmFinds(lookups []Lookup) { l.warm(lookups, true) }

// WarmAppends does the same for an Append of each. It brings into memory the roots that they lack,
// but for the fenced ones, whose carriers' rows go elsewhere.
func (l *Ledger) WarmAppends(lookups []Lookup, fenced func(ident.Root) bool) {
	if allLoaded := l.warm(lookups, false); !allLoaded {
		l.loadAll(lookups, fenced)
	}
}

func (l *Ledger) warm(lookups []Lookup, finds bool) (allLoaded bool) {
	w := &l.warmed
	w.inputs, w.at, w.count = w.inputs[:0], 0, 0
	var noise uint64
	if finds || l.active.newest != nil {
		w.count = len(lookups)
		for i := range lookups {
			w.inputs = appendInput(w.inputs, lookups[i].Carrier, lookups[i].Key)
			w.ends[i+1], w.prints[i] = len(w.inputs), l.hasher.hash(w.inputs[w.ends[i]:])
		}
		for _, f := range w.prints[:w.count] {
			if noise += l.active.warm(f); finds {
				noise += l.frozen.warm(f)
			}
		}
	}
	var roots [WarmBatch]*RootLedger
	l.locate(lookups, &roots)
	var prints [WarmBatch]fingerprint
	n := 0
	for i := range lookups {
		if roots[n], prints[n] = roots[i], w.prints[i]; roots[n] != nil {
			n++
		}
	}
	for _, rl := range roots[:n] {
		noise += rl.touch()
	}
	l.noise += noise
	if finds {
		l.warmStored(roots[:n], prints[:n])
	}
	return n == len(lookups) && !slices.ContainsFunc(roots[:n], func(rl *RootLedger) bool { return !rl.loaded })
}

// loadAll reads the missing roots together. One after another from a cold disk,
// those that the directory does not list would take many seconds.
func (l *Ledger) loadAll(lookups []Lookup, fenced func(ident.Root) bool) {
	var missing []ident.Root
	for _, lookup := range lookups {
		root := lookup.Carrier.Birth
		rl := l.Root(root)
		if rl.loadIfNew(); !rl.loaded && !slices.Contains(missing, root) && !fenced(root) {
			missing = append(missing, root)
		}
	}
	if len(missing) == 0 {
		return
	}
	states := make([]rootState, len(missing))
	l.state.Overlap(len(missing), func(i int) { states[i] = l.readRoot(missing[i]) })
	for i, root := range missing {
		l.Root(root).open(states[i])
	}
}

// probe is one lookup's page of one run.
type probe struct {
	run   *run
	page  uint64
	value fingerprint
}

// warmStored reads what the roots keep of their stored rows.
func (l *Ledger) warmStored(roots []*RootLedger, prints []fingerprint) {
	var noise uint64
	for _, rl := range roots {
		noise += uint64(len(rl.tail.Load()) + len(rl.indexed().runs))
	}
	for i, rl := range roots {
		noise += uint64(rl.tail.Load().Warm(prints[i].tag()))
		runs := rl.indexed().runs
		for j := range runs {
			noise += runs[j].entries + uint64(len(runs[j].filters))
		}
	}
	probes := make([]probe, 0, 4*WarmBatch)
	for i, rl := range roots {
		runs := rl.indexed().runs
		for j := range min(len(runs), cap(probes)-len(probes)) {
			probes = append(probes, probe{&runs[j], runs[j].pageOf(prints[i]), prints[i]})
		}
	}
	for _, p := range probes {
		noise += uint64(len(p.run.filters[p.page]))
	}
	for _, p := range probes {
		if known := p.run.filters[p.page]; known != nil {
			block, _ := known.locate(p.value)
			noise += block[0]
		}
	}
	l.noise += noise
}

package sink

import (
	"hash/maphash"
	"iter"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
)

// Every external effect enters and leaves both of these indexes on each replica. Maps by string cost it
// several waits for memory and an allocation, which was a third of applying it.

// permitSeed decides only where in memory a permit is kept.
var permitSeed = maphash.MakeSeed()

// effectIndex finds a permit by its carrier and key. A hash leads to the first of the permits that have it.
type effectIndex map[uint64]*permit

func hashEffect(carrier ident.Carrier, key []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return maphash.Bytes(permitSeed, key) ^
		(maphash.String(permitSeed, string(carrier.Birth))+uint64(carrier.Ordinal))*odd
}

func (x effectIndex) find(carrier ident.Carrier, key []byte) *permit {
	if len(x) == 0 {
		return nil
	}
	p := x[hashEffect(carrier, key)]
	for p != nil && (p.carrier != carrier || p.key != string(key)) {
		p = p.sameHash
	}
	return p
}

func (x effectIndex) add(p *permit) { p.sameHash, x[p.hash] = x[p.hash], p }

func (x effectIndex) remove(p *permit) {
	switch before := x[p.hash]; {
	case before != p:
		for before.sameHash != p {
			before = before.sameHash
		}
		before.sameHash = p.sameHash
	case p.sameHash != nil:
		x[p.hash] = p.sameHash
	default:
		delete(x, p.hash)
	}
}

// rootIndex has each root's permits. A root's slot is a hash already.
type rootIndex struct {
	bySlot [4096]*rootPermits
	spare  []*rootPermits
}

// rootPermits exists only while it has any.
type rootPermits struct {
	open []*permit
	// root is that of one of them.
	root ident.Root
	next *rootPermits
}

// place returns the link that leads to the root's permits, or the nil one where they belong.
func (x *rootIndex) place(root ident.Root) **rootPermits {
	link := &x.bySlot[int(root.Slot())%len(x.bySlot)]
	for *link != nil && (*link).root != root {
		link = &(*link).next
	}
	return link
}

// of returns a slice that is valid until a permit opens or closes.
func (x *rootIndex) of(root ident.Root) []*permit {
	if own := *x.place(root); own != nil {
		return own.open
	}
	return nil
}

func (x *rootIndex) all() iter.Seq2[ident.Root, []*permit] {
	return func(yield func(ident.Root, []*permit) bool) {
		for _, own := range &x.bySlot {
			for ; own != nil; own = own.next {
				if !yield(own.root, own.open) {
					return
				}
			}
		}
	}
}

func (x *rootIndex) add(p *permit) {
	link := x.place(p.root)
	if *link == nil {
		*link = takeSpare(&x.spare)
		(*link).root = p.root
	}
	own := *link
	p.position, own.open = len(own.open), append(own.open, p)
}

// remove reports whether the permit was its root's last.
func (x *rootIndex) remove(p *permit) (last bool) {
	link := x.place(p.root)
	own := *link
	end := len(own.open) - 1
	own.open[end].position = p.position
	own.open[p.position], own.open[end] = own.open[end], nil
	if own.open = own.open[:end]; end > 0 {
		return false
	}
	const few = 8
	if *link, own.next = own.next, nil; len(x.spare) < maxSpare && cap(own.open) <= few {
		x.spare = append(x.spare, own)
	}
	return true
}

// takeSpare returns the last of the spare values, which is likely in the processor's cache, or a new one.
func takeSpare[T any](spare *[]*T) *T {
	last := len(*spare) - 1
	if last < 0 {
		return new(T)
	}
	taken := (*spare)[last]
	*spare = (*spare)[:last]
	return taken
}

// warm reads what opening or closing each lookup's permit will, so that the waits for memory overlap.
func (ps *permits) warm(lookups []ledger.Lookup) {
	var hashes [ledger.WarmBatch]uint64
	var found [ledger.WarmBatch]*permit
	var owners [ledger.WarmBatch]*rootPermits
	for i, l := range lookups {
		hashes[i] = hashEffect(l.Carrier, l.Key)
	}
	for i, l := range lookups {
		found[i], owners[i] = ps.byEffect[hashes[i]], ps.byRoot.bySlot[int(l.Carrier.Home())%len(ps.byRoot.bySlot)]
	}
	for i := range lookups {
		if p := found[i]; p != nil {
			ps.noise += p.encoded[0] + p.encoded[len(p.encoded)-1] +
				byte(p.fencedBytes+len(ps.order.slots[p.slot].stored))
		}
		if own := owners[i]; own != nil {
			ps.noise += own.root[0] + byte(own.open[len(own.open)-1].position)
		}
	}
}

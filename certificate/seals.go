package certificate

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/ordinals"
)

const (
	sealsDomain     = "rootfence seals v1\n"
	sealedSetDomain = "rootfence sealed set v1\n"
)

// Seals says which carriers had left the manifest before the cut.
//
// A seal is a stop that the authority makes by itself, of carriers that have ended. Those that it settles are sealed:
// the seal's certificate lists them, and no later one does. The epoch's own certificate still counts their calls, and
// covers their rows, on the word of its own leaves. So it verifies without the seals' certificates.
type Seals struct {
	// Last is the id of the epoch's newest seal, and LastDigest is the subject's digest in that seal's certificate.
	// That certificate names the seal before it in the same way.
	Last       string `json:"last"`
	LastDigest string `json:"lastDigest"`

	// Only a root's certificate has the rest. The carriers with ordinals from 1 to Through are sealed, but for those
	// that are still Listed. Services has each service that any of them had.
	Through  uint32   `json:"through,omitzero"`
	Listed   []uint32 `json:"listed,omitempty"`
	Services []string `json:"services,omitempty"`
}

// LastID returns Last, or "" if there are no seals.
func (s *Seals) LastID() string {
	if s == nil {
		return ""
	}
	return s.Last
}

func (s *Seals) set() ordinals.Sealed {
	if s == nil {
		return ordinals.Sealed{}
	}
	return ordinals.Sealed{Through: s.Through, Listed: s.Listed}
}

// Bind returns a manifest's digest that also covers the seals, which may be nil.
func (s *Seals) Bind(digest [32]byte) [32]byte {
	if s == nil {
		return digest
	}
	b := appendField(appendField(append([]byte(sealsDomain), digest[:]...), s.Last), s.LastDigest)
	return sha256.Sum256(appendServices(append(b, SealedDigest(s.Through, s.Listed)...), s.Services))
}

// SealedDigest is a partition's own word on whose rows it has summed up.
// Without it, the authority could hide a listed carrier's effects in that sum.
func SealedDigest(through uint32, listed []uint32) []byte {
	b := binary.AppendUvarint([]byte(sealedSetDomain), uint64(through))
	for _, ordinal := range listed {
		b = binary.AppendUvarint(b, uint64(ordinal))
	}
	sum := sha256.Sum256(b)
	return sum[:]
}

// sealedFacts is what the evidence holds about all the sealed carriers together.
type sealedFacts struct {
	facts
	set    ordinals.Sealed
	digest []byte
}

func (s *sealedFacts) covers(c ident.Carrier) bool {
	return s != nil && c.Birth == s.Carrier.Birth && (c.Ordinal == 0 || s.set.Has(c.Ordinal))
}

func (ev *evidence) addSeals(in *Input) error {
	s := in.Seals
	if s == nil {
		return nil
	}
	if _, err := parseRoot(s.Last, 1); err != nil {
		return err
	}
	if ev.manifestDigest = s.Bind(ev.manifestDigest); s.Through == 0 && len(s.Listed)+len(s.Services) == 0 {
		return nil
	}
	ev.sealed = &sealedFacts{set: s.set(), digest: SealedDigest(s.Through, s.Listed)}
	ev.sealed.Entry = &Entry{Carrier: ident.Carrier{Birth: ev.root}, Services: s.Services}
	switch {
	case in.Stop != nil || !s.set().IsWellFormed() || len(s.Services) == 0 || !strictlyAscending(s.Services):
		return errors.New("its sealed carriers, or their services, are malformed")
	case slices.ContainsFunc(in.Manifest, func(e Entry) bool { return ev.sealed.covers(e.Carrier) }):
		return errors.New("a carrier of its manifest is also called sealed")
	}
	return nil
}

// countedAs returns the facts that count a carrier's rows, or nil.
func (ev *evidence) countedAs(c ident.Carrier) *facts {
	if ev.sealed.covers(c) {
		return &ev.sealed.facts
	}
	return ev.find(c)
}

func (s *sealedFacts) addTo(n *Counts) error {
	if doubts := s.doubts(s.Carrier.Birth, nil); len(doubts) > 0 {
		return fmt.Errorf("a carrier that is called sealed is not settled: %s", doubts[0])
	}
	n.Add(Counts{
		Sealed: s.set.Len(), Effects: s.Committed, Refused: s.Refused, Read: s.Read, NotProcessed: s.NotProcessed,
	})
	return nil
}

// CheckSeals holds a root's final certificate against those of its seals, which it asks for by id, newest first.
// Verify must have returned them all. It fails unless the chain of seals is whole, settles each sealed carrier, and
// counts the same calls for those carriers as the root's certificate does. A root that was lost with its cluster
// claims no quiescence, and may have a seal that was lost too. That seal places its carriers as indeterminate.
func CheckSeals(root *Certificate, sealWithID func(id string) (*Certificate, error)) error {
	if root == nil || root.evidence == nil {
		return errors.New("seals can be held only against a certificate that Verify returned")
	}
	// A carrier that had to stay for another stop's sake is in a second seal. Seen has a bit for each ordinal.
	sealed, seen, found, sum := root.evidence.sealed, map[uint32]uint64{}, 0, Outcomes{}
	for link := root.Seals; link != nil; {
		seal, err := sealWithID(link.Last)
		if err != nil {
			return fmt.Errorf("the certificate of the seal %.160q: %w", link.Last, err)
		}
		if seal == nil || seal.evidence == nil || !seal.Final ||
			hex.EncodeToString(seal.evidence.manifestDigest[:]) != link.LastDigest {
			return fmt.Errorf("the certificate of the seal %.160q is provisional, or is not the one that is named",
				link.Last)
		}
		isLost := seal.Incomplete != nil && root.Incomplete != nil
		for i := range seal.evidence.carriers {
			f := &seal.evidence.carriers[i]
			word, bit := f.Carrier.Ordinal/64, uint64(1)<<(f.Carrier.Ordinal%64)
			isPlaced := isLost || seal.Carriers[i].Bucket != Indeterminate
			if sealed.covers(f.Carrier) && seen[word]&bit == 0 && isPlaced {
				seen[word], found = seen[word]|bit, found+1
				sum.Add(&f.Outcomes)
			}
		}
		link = seal.Seals
	}
	if sealed != nil && (found != sealed.set.Len() || sum != sealed.Outcomes && root.Incomplete == nil) {
		return fmt.Errorf("the seals of %q settle %d carriers with %d calls, and its certificate has %d with %d",
			root.evidence.root, found, sum.Total(), sealed.set.Len(), sealed.Total())
	}
	return nil
}

package certificate

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

const (
	stopPredicateType  = "https://github.com/rootfence/rootfence/stop/v1"
	stopManifestDomain = "rootfence stop manifest v1\n"
	stopSetDomain      = "rootfence stop set v1\n"
)

// Stop marks the certificate of a stop, which withdrew one epoch's authority from a carrier and its descendants.
// That certificate's own Root is the stop's id. It says nothing of the epoch's other carriers.
type Stop struct {
	Root  string `json:"root"`
	Epoch uint32 `json:"epoch"`
	// Carrier is the one that was named. A seal names none.
	Carrier string `json:"carrier"`
	// Rest is set if the stop is partial, which means that it may lack some of the carrier's descendants.
	Rest Rest `json:"rest,omitzero"`
	// Part is set if the carrier has had other roots, under which this certificate says nothing of its descendants.
	Part bool `json:"part,omitzero"`
}

// Rest says what has become of the descendants that a partial stop may lack. A later stop of the same carrier, or the
// epoch's revoke, takes them. A partial stop is not final before that cut is.
type Rest string

// The fates of those descendants.
const (
	// RestElsewhere means that only the other cut's certificate says what they did.
	RestElsewhere Rest = "elsewhere"
	// RestForced adds that a call of theirs may still land. The partial stop is then forced and indeterminate too.
	RestForced Rest = "forced"
)

// IsSeal reports the stop of carriers that had ended, which the authority makes by itself. See Seals.
func (s *Stop) IsSeal() bool { return s != nil && s.Carrier == "" }

// IsPart reports the stop, under one root, of a carrier that has had several.
func (s *Stop) IsPart() bool { return s != nil && s.Part }

// StopManifestDigest returns the digest of the manifest of the stop with that id. A seal names the ordinal 0.
func StopManifestDigest(id, root ident.Root, named ident.Carrier, entries iter.Seq[*Entry]) [32]byte {
	listed := ManifestDigest(root, entries)
	return sha256.Sum256(append(named.AppendKey(appendField([]byte(stopManifestDomain), id)), listed[:]...))
}

// StopDigest is a partition's own word on whom it has fenced: these carriers, ascending by key, under that root.
// Without it, the authority could fence fewer carriers than the manifest has.
func StopDigest(root ident.Root, carriers iter.Seq[ident.Carrier]) []byte {
	hash, b := sha256.New(), appendField([]byte(stopSetDomain), root)
	hash.Write(b)
	for carrier := range carriers {
		b = carrier.AppendKey(b[:0])
		hash.Write(b)
	}
	return hash.Sum(nil)
}

// digestStop is digestManifest for a stop.
func (ev *evidence) digestStop(in *Input) (err error) {
	if ev.behind, err = parseRoot(in.Stop.Root, in.Stop.Epoch); err != nil {
		return err
	}
	named, err := ident.ParseCarrier(in.Stop.Carrier)
	if ev.isSeal = in.Stop.IsSeal(); ev.isSeal {
		named, err = ident.Carrier{Birth: ev.behind}, nil
	}
	switch {
	case err != nil || ev.find(named) == nil && in.Incomplete == nil && !ev.isSeal:
		return fmt.Errorf("it is the stop of %.160q, which is not in its manifest", in.Stop.Carrier)
	case !slices.Contains([]Rest{"", RestElsewhere, RestForced}, in.Stop.Rest):
		return fmt.Errorf("it is a partial stop, and calls the rest %.40q", in.Stop.Rest)
	case ev.isSeal && in.Stop.Part:
		return errors.New("it is a seal, and is called a part of a stop")
	case in.Format != SecondFormat || in.Services != nil || in.Stop.Root == in.Root.Name():
		return errors.New("it is called a stop, and has the name or the fields of a root's certificate")
	}
	carriers := make([]ident.Carrier, len(in.Manifest))
	for i := range in.Manifest {
		carriers[i] = in.Manifest[i].Carrier
	}
	slices.SortFunc(carriers, ident.Carrier.Compare)
	ev.stopDigest = StopDigest(ev.behind, slices.Values(carriers))
	ev.manifestDigest = in.Layouts.Bind(StopManifestDigest(in.Root, ev.behind, named, pointersTo(in.Manifest)))
	return in.Layouts.check()
}

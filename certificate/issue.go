package certificate

import (
	"encoding/hex"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

const (
	statementPayloadType = "application/vnd.in-toto+json"
	statementType        = "https://in-toto.io/Statement/v1"

	cutMeaning = "The cut is this set of log positions, not a time. " +
		"An effect is before the cut if its partition's log admitted it before that partition's fence, " +
		"even if the authority had already retired the epoch."
	timeLayout = "2006-01-02T15:04:05.000Z"
)

// Format is how a certificate is spelled. A final certificate keeps its format for good.
type Format int

// The formats.
const (
	// SecondFormat spells each carrier with its finding. Versions 2 to 5 issued it.
	SecondFormat Format = iota
	// FirstFormat is that of version 1.
	FirstFormat
	// PackedFormat has the manifest as its digest covers it, and leaves the carriers' findings to the verifier.
	PackedFormat
)

var predicateTypes = []string{
	FirstFormat:  "https://github.com/rootfence/rootfence/certificate/v1",
	SecondFormat: "https://github.com/rootfence/rootfence/certificate/v2",
	PackedFormat: "https://github.com/rootfence/rootfence/certificate/v3",
}

// Release is a home shard's answer, given once and for good, when a root lets a shared carrier go.
type Release struct {
	Carrier ident.Carrier
	// HeldBy is another root that still holds the carrier, or empty.
	HeldBy ident.Root
	// Abandoned says that it has an abandoned permit, under this root or an earlier holder.
	Abandoned bool
}

// Input is all that a certificate is made from.
type Input struct {
	Cluster           string
	Root              ident.Root
	Issuer            string
	Labels            map[string]string
	RevokedBy, Reason string
	// Unix milliseconds. Zero leaves the time empty.
	RevokedAtMs, CertifiedAtMs int64
	// The cut's position in the log of the root's shard.
	Shard             string
	CutIndex, CutTerm uint64
	// Manifest is in the order that its digest had at the cut. Leaves and Releases are in any order.
	Manifest []Entry
	// Services is the root's own list, for a manifest whose digest is a PackedManifest's. Otherwise it is nil.
	Services []string
	Layouts  Layouts
	Leaves   []*leafv1.SignedLeaf
	Releases []Release
	// Final needs a closed leaf from every partition that the manifest reaches, and every release.
	Final bool
	// Incomplete takes the place of all leaves and releases.
	Incomplete *Incomplete
	// Stop, Endings and Seals may be nil. See Certificate.
	Stop    *Stop
	Endings *Endings
	Seals   *Seals
	// Observed is sorted. See Certificate.
	Observed []string
	Format   Format

	// A certificate with amendments is final, and follows another: see Certificate.
	Amendments []*leafv1.SignedLeaf
	Revision   int
	Follows    string
}

type statement struct {
	Type          string      `json:"_type"`
	Subject       [1]subject  `json:"subject"`
	PredicateType string      `json:"predicateType"`
	Predicate     Certificate `json:"predicate"`
}

// subject names the epoch, by the digest of its manifest.
type subject struct {
	Name   string `json:"name"`
	Digest struct {
		SHA256 string `json:"sha256"`
	} `json:"digest"`
}

// Issue returns a signed certificate. It makes every check that Verify makes,
// except of the sinks' signatures, and signs nothing that fails one.
func Issue(in *Input, signer Signer) ([]byte, error) {
	envelope, _, err := IssueWithSignature(in, signer)
	return envelope, err
}

// IssueWithSignature is Issue, and also returns the signature, for Reissue.
func IssueWithSignature(in *Input, signer Signer) (envelope, signature []byte, err error) {
	envelope, err = render(in, signer.KeyID, func(message []byte) ([]byte, error) {
		signature, err = signer.sign(message)
		return signature, err
	})
	return envelope, signature, err
}

// Reissue returns the bytes that the same input was issued as, without the private key.
// It does not check the signature.
func Reissue(in *Input, keyID string, signature []byte) ([]byte, error) {
	return render(in, keyID, func([]byte) ([]byte, error) { return signature, nil })
}

// workspace has the memory that grows with a manifest. Reusing it spares a node that issues
// thousands of certificates most of its page faults and garbage collections.
type workspace struct {
	facts    []facts
	carriers []Carrier
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// resize makes room for so many carriers, and for the findings of all or none.
func (w *workspace) resize(carriers, findings int) *workspace {
	w.facts, w.carriers = reuse(w.facts, carriers), reuse(w.carriers, findings)
	return w
}

// reuse returns n zero values, in the memory of used if they fit.
func reuse[T any](used []T, n int) []T {
	clear(used)
	if used == nil || cap(used) < n {
		return make([]T, n, n+n/8)
	}
	return used[:n]
}

func render(in *Input, keyID string, sign signFunc) ([]byte, error) {
	room := workspaces.Get().(*workspace)
	defer func() { workspaces.Put(room.resize(0, 0)) }()
	findings := len(in.Manifest)
	if in.Format == PackedFormat {
		findings = 0 // They are derived and counted, but not spelled.
	}
	s, err := deriveIn(room.resize(len(in.Manifest), findings), in)
	if err != nil {
		return nil, fmt.Errorf("the evidence gives no certificate: %w", err)
	}
	envelope, err := encodeEnvelope(statementPayloadType, s, MaxSize, keyID, sign)
	if err != nil {
		return nil, fmt.Errorf("signing the certificate of %q: %w", in.Root, err)
	}
	return envelope, nil
}

// derive returns the only statement that the input supports.
func derive(in *Input) (*statement, error) {
	return deriveIn(new(workspace).resize(len(in.Manifest), len(in.Manifest)), in)
}

func deriveIn(room *workspace, in *Input) (*statement, error) {
	ev, err := gather(in, room.facts)
	if err != nil {
		return nil, err
	}
	s := &statement{Type: statementType, PredicateType: predicateTypes[in.Format], Predicate: Certificate{
		Cluster: in.Cluster, Root: in.Root.Name(), Epoch: in.Root.Epoch(),
		Issuer: in.Issuer, Labels: map[string]string{}, RevokedBy: in.RevokedBy, Reason: in.Reason,
		RevokedAt: formatTime(in.RevokedAtMs), CertifiedAt: formatTime(in.CertifiedAtMs),
		Revision: in.Revision, Follows: in.Follows, Final: in.Final,
		Cut: Cut{
			Meaning:   cutMeaning,
			Authority: Position{Group: in.Shard, Index: in.CutIndex, Term: in.CutTerm},
			Fences:    make([]Position, len(ev.leaves)),
		},
		Grounds: ev.grounds, Amendments: ev.amendments, Services: in.Services,
		Scopes: ev.scopes, Releases: ev.releaseRecords(), Leaves: make([]LeafRecord, len(ev.leaves)),
		Carriers: room.carriers, Seals: in.Seals, evidence: ev,
	}}
	if len(in.Layouts) > 0 {
		s.Predicate.Layouts = in.Layouts
	}
	if len(in.Observed) > 0 {
		s.Predicate.Observed = in.Observed
	}
	if in.Format == PackedFormat {
		s.Predicate.Manifest = ev.packed.record()
	}
	if s.Predicate.Stop, s.Predicate.Endings = in.Stop, in.Endings; in.Stop != nil {
		s.PredicateType = stopPredicateType
	}
	s.Subject[0].Name = in.Root.String()
	s.Subject[0].Digest.SHA256 = hex.EncodeToString(ev.manifestDigest[:])
	c := &s.Predicate
	maps.Copy(c.Labels, in.Labels)
	for i, l := range ev.leaves {
		c.Cut.Fences[i] = Position{Service: l.Service, Group: l.Partition, Index: l.FenceIndex, Term: l.FenceTerm}
		c.Leaves[i] = recordOf(l.signed)
	}
	for _, signed := range in.Amendments {
		c.SignedAmendments = append(c.SignedAmendments, recordOf(signed))
	}
	if c.Incomplete = in.Incomplete; c.Incomplete != nil {
		err = c.judgeIncomplete(ev)
	} else {
		err = c.judge(ev)
	}
	ev.nameCarriers(c.Carriers)
	return s, err
}

func (ev *evidence) releaseRecords() []ReleaseRecord {
	records := []ReleaseRecord{}
	for i := range ev.carriers {
		if f := &ev.carriers[i]; f.release != nil {
			record := ReleaseRecord{Carrier: f.Carrier.String(), Abandoned: f.release.Abandoned}
			if holder := f.release.HeldBy; holder != "" {
				record.HeldBy, record.HeldByEpoch = holder.Name(), holder.Epoch()
			}
			records = append(records, record)
		}
	}
	return records
}

func formatTime(ms int64) string {
	if ms == 0 {
		return ""
	}
	return time.UnixMilli(ms).UTC().Format(timeLayout)
}

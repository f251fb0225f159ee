// Package certificate issues and verifies the certificate of a revoked epoch.
//
// A certificate is an in-toto statement in a DSSE envelope. Its invariants:
//
//   - Every finding follows from the evidence in the certificate: the manifest,
//     the sinks' signed leaves and amendments, and the releases. Issue and Verify
//     derive the findings with the same code, and Verify refuses any difference.
//   - Every leaf names the manifest's digest, so the authority's key alone cannot
//     drop a carrier, change a count or settle a carrier that a sink has not.
//   - The same input always gives the same bytes.
//
// To audit the verifier, read verify.go, packedrecord.go, evidence.go, leaf.go, amendment.go and bucket.go.
// docs/development/certificate-format.md specifies the format.
package certificate

import "github.com/rootfence/rootfence/api/leafv1"

// MaxSize is the largest certificate, in bytes. It leaves room for first-format tallies
// of 10,000 carriers with the longest ids that have each acted at 64 services.
const MaxSize = 256 << 20

// Verdict sums a certificate up.
type Verdict string

// The verdicts.
const (
	// VerdictQuiescent is final, with no indeterminate carrier and no observed service.
	VerdictQuiescent Verdict = "quiescent"
	// VerdictNotFullyFenced would be quiescent, but for an observed service.
	VerdictNotFullyFenced Verdict = "not-fully-fenced"
	// VerdictPart would be quiescent, but is only a part of a stop. A bundle can show the whole.
	VerdictPart Verdict = "part"
	// VerdictIndeterminate is final, with at least one indeterminate carrier.
	VerdictIndeterminate Verdict = "indeterminate"
	// VerdictPending is provisional.
	VerdictPending Verdict = "pending"
)

// Bucket is what a certificate says of one carrier.
type Bucket string

// The buckets.
const (
	// Indeterminate means that the evidence does not settle the carrier.
	Indeterminate Bucket = "indeterminate"
	// Rebound means that another root holds the carrier, and that root's certificate will settle it.
	Rebound Bucket = "rebound"
	// AcceptedBeforeCut means that the carrier acted under this epoch, and never can again.
	AcceptedBeforeCut Bucket = "accepted-before-cut"
	// Rejected means that the carrier did not act under this epoch, and never can.
	Rejected Bucket = "rejected"
)

// Certificate is the statement's predicate. The order of its fields is part of the format.
// What later formats added is left out when empty, so one type spells them all.
type Certificate struct {
	Cluster string `json:"cluster"`
	Root    string `json:"root"`
	Epoch   uint32 `json:"epoch"`
	// Stop is set if Root is the id of a stop.
	Stop      *Stop             `json:"stop,omitzero"`
	Issuer    string            `json:"issuer"`
	Labels    map[string]string `json:"labels"`
	RevokedBy string            `json:"revokedBy"`
	Reason    string            `json:"reason"`
	// RevokedAt and CertifiedAt are RFC 3339, or empty. They prove nothing about order.
	RevokedAt   string `json:"revokedAt"`
	CertifiedAt string `json:"certifiedAt"`

	// Revision counts the final certificates of this epoch before this one, and Follows is the
	// SHA-256 of the last of them, in hex. Only a certificate with amendments has them.
	Revision int    `json:"revision,omitzero"`
	Follows  string `json:"follows,omitzero"`

	Final bool `json:"final"`
	// Incomplete is set if a restore ended the epoch. It is then forced and indeterminate.
	Incomplete *Incomplete `json:"incomplete,omitzero"`
	// Observed has the services that let requests without a token through at some time in the epoch's life.
	// Its agents may have sent some, which no fence stops and no leaf counts.
	Observed []string `json:"observed,omitzero"`
	// Forced says that a permit under this epoch was abandoned, so the revoke ended unacknowledged.
	Forced    bool    `json:"forced"`
	Verdict   Verdict `json:"verdict"`
	Counts    Counts  `json:"counts"`
	WaitingOn []Wait  `json:"waitingOn"`
	Cut       Cut     `json:"cut"`

	// Grounds lists the outcomes that stand on a declaration or on a person's word.
	Grounds    []Ground    `json:"grounds,omitzero"`
	Amendments []Amendment `json:"amendments,omitzero"`

	// Services is the root's own list. A root that was cut under version 1 has none, and an older manifest digest.
	Services []string `json:"services,omitzero"`
	// Layouts is left out unless a carrier may act at a partition that was added to its service.
	Layouts Layouts `json:"layouts,omitzero"`
	// Manifest stands for Scopes and Carriers in a payload of the packed format. Verify returns those in its place.
	Manifest *ManifestRecord `json:"manifest,omitzero"`
	// Endings is left out unless a carrier had ended before the cut.
	Endings *Endings `json:"endings,omitzero"`
	// Seals is left out unless the epoch had a seal before the cut.
	Seals *Seals `json:"seals,omitzero"`
	// Scopes holds each distinct list of services once, in order of first use.
	Scopes [][]string `json:"scopes,omitzero"`
	// Carriers is the manifest, in its order, with the finding for each.
	Carriers []Carrier       `json:"carriers,omitzero"`
	Releases []ReleaseRecord `json:"releases"`
	Leaves   []LeafRecord    `json:"leaves"`
	// SignedAmendments is the evidence for Amendments.
	SignedAmendments []LeafRecord `json:"signedAmendments,omitzero"`

	evidence *evidence
}

// Counts is the number of carriers in each bucket, and of their calls by outcome.
type Counts struct {
	AcceptedBeforeCut int    `json:"acceptedBeforeCut"`
	Rejected          int    `json:"rejected"`
	Rebound           int    `json:"rebound"`
	Indeterminate     int    `json:"indeterminate"`
	Effects           uint64 `json:"effects"`
	Refused           uint64 `json:"refused,omitzero"`
	Read              uint64 `json:"read,omitzero"`
	NotProcessed      uint64 `json:"notProcessed,omitzero"`
	// Finished counts the carriers, in any bucket, that had finished before the cut.
	Finished int `json:"finished,omitzero"`
	// Sealed counts the carriers whose buckets are in the certificates of seals. Their calls are counted here too.
	Sealed int `json:"sealed,omitzero"`
}

// Add adds other to the counts.
func (n *Counts) Add(other Counts) {
	n.AcceptedBeforeCut += other.AcceptedBeforeCut
	n.Rejected += other.Rejected
	n.Rebound += other.Rebound
	n.Indeterminate += other.Indeterminate
	n.Effects += other.Effects
	n.Refused += other.Refused
	n.Read += other.Read
	n.NotProcessed += other.NotProcessed
	n.Finished += other.Finished
	n.Sealed += other.Sealed
}

// Ground counts the settlements at one partition that stand on one declaration, or on one note of a person.
// One with a person and no carrier counts that person's settlements past the notes that a leaf has room for.
type Ground struct {
	Service     string `json:"service"`
	Outcome     string `json:"outcome"`
	Count       uint64 `json:"count"`
	Declaration string `json:"declaration,omitzero"`
	Carrier     string `json:"carrier,omitzero"`
	SettledBy   string `json:"settledBy,omitzero"`
	Note        string `json:"note,omitzero"`
}

// Amendment is a person's word on an effect whose outcome was unknown.
type Amendment struct {
	// Row is the id of the ledger's row, which still says "unknown".
	Row       string `json:"row"`
	Service   string `json:"service"`
	Carrier   string `json:"carrier"`
	AttemptID string `json:"attemptId"`
	Outcome   string `json:"outcome"`
	AmendedBy string `json:"amendedBy"`
	Note      string `json:"note"`
	AmendedAt string `json:"amendedAt"`
}

// Wait is one thing that a provisional certificate waits for.
type Wait struct {
	// Step is "fence", "permit", "release" or, when only the shard's own commit is left, "acknowledge".
	Step      string `json:"step"`
	Service   string `json:"service,omitzero"`
	Carrier   string `json:"carrier,omitzero"`
	AttemptID string `json:"attemptId,omitzero"`
}

// Cut is the set of log positions that "before the cut" refers to.
type Cut struct {
	Meaning   string     `json:"meaning"`
	Authority Position   `json:"authority"`
	Fences    []Position `json:"fences"`
}

// Position is an entry in the log of an authority shard or, with a service, of a sink partition.
type Position struct {
	Service string `json:"service,omitzero"`
	Group   string `json:"group"`
	Index   uint64 `json:"index"`
	Term    uint64 `json:"term"`
}

// Carrier is one entry of the manifest, and the finding for it.
type Carrier struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Parent is empty for a child of a root itself. An adopted carrier's parent may be outside the manifest.
	Parent string `json:"parent"`
	Kind   string `json:"kind"`
	// Scope is the position of the carrier's services in Certificate.Scopes.
	Scope  int    `json:"scope"`
	Shared bool   `json:"shared,omitzero"`
	Bucket Bucket `json:"bucket"`
	Ended  Ending `json:"ended,omitzero"`
	// These count its calls under this epoch by outcome, after amendments and whatever its bucket.
	// Accepted counts those that were committed.
	Accepted     uint64 `json:"accepted"`
	Refused      uint64 `json:"refused,omitzero"`
	Read         uint64 `json:"read,omitzero"`
	NotProcessed uint64 `json:"notProcessed,omitzero"`
	Unknown      uint64 `json:"unknown,omitzero"`
	Abandoned    uint64 `json:"abandoned,omitzero"`
	// ReboundTo and ReboundToEpoch name the holder of a rebound carrier.
	ReboundTo      string `json:"reboundTo"`
	ReboundToEpoch uint32 `json:"reboundToEpoch,omitzero"`
	// Why explains an indeterminate carrier.
	Why string `json:"why"`
}

// ReleaseRecord is a Release as a certificate spells it.
type ReleaseRecord struct {
	Carrier     string `json:"carrier"`
	HeldBy      string `json:"heldBy,omitzero"`
	HeldByEpoch uint32 `json:"heldByEpoch,omitzero"`
	Abandoned   bool   `json:"abandoned,omitzero"`
}

// LeafRecord is a signed leaf, or signed amendments, as a certificate spells it.
type LeafRecord struct {
	KeyID     string       `json:"keyid"`
	Body      []byte       `json:"body"`
	Signature []byte       `json:"sig"`
	Batch     *BatchRecord `json:"batch,omitzero"`
}

// BatchRecord is a leaf's place in the Merkle tree that its partition signed.
type BatchRecord struct {
	Index    uint32 `json:"index"`
	Size     uint32 `json:"size"`
	TreeHash []byte `json:"treeHash"`
	Proof    []byte `json:"proof"`
}

func recordOf(signed *leafv1.SignedLeaf) LeafRecord {
	r := LeafRecord{KeyID: signed.KeyId, Body: signed.Body, Signature: signed.Signature}
	if b := signed.Batch; b != nil {
		r.Batch = &BatchRecord{Index: b.Index, Size: b.Size, TreeHash: b.TreeHash, Proof: b.Proof}
	}
	return r
}

func (r *LeafRecord) signed() *leafv1.SignedLeaf {
	signed := &leafv1.SignedLeaf{KeyId: r.KeyID, Body: r.Body, Signature: r.Signature}
	if b := r.Batch; b != nil {
		signed.Batch = &leafv1.Batch{Index: b.Index, Size: b.Size, TreeHash: b.TreeHash, Proof: b.Proof}
	}
	return signed
}

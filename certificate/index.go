package certificate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

const (
	// MaxBundleCertificates is the most certificates that one index lists.
	MaxBundleCertificates = 100_000

	maxIndexSize = 64 << 20
	// An index of the first version has no selection.
	firstIndexPayloadType = "application/vnd.rootfence.index.v1+json"
	indexPayloadType      = "application/vnd.rootfence.index.v2+json"
)

// Index is the authority's word on which certificates make up a bundle, and on what they stand for.
type Index struct {
	Cluster string `json:"cluster"`
	// Incident is a title in the caller's words. It proves nothing, and Selection says what the set is.
	Incident string `json:"incident"`
	// RequestedBy is the name of the key that asked for the index.
	RequestedBy string `json:"requestedBy"`
	// IssuedAt is RFC 3339.
	IssuedAt string `json:"issuedAt"`
	// Certificates is ascending by root, then by epoch.
	Certificates []IndexEntry `json:"certificates"`
	// Selection is nil in an index of the first version.
	Selection *Selection `json:"selection,omitempty"`
	// Pending has the rest of the selection's epochs, in the same order.
	Pending []PendingEntry `json:"pending,omitempty"`
	// WholeStops has, ascending, the carriers of the listed parts whose stops were acknowledged under all their roots.
	// Any cut of such a stop that the index lacks had no indeterminate carrier and no observed service.
	WholeStops []string `json:"wholeStops,omitempty"`
}

// IndexEntry pins one certificate's bytes.
type IndexEntry struct {
	Root   string `json:"root"`
	Epoch  uint32 `json:"epoch"`
	Size   int    `json:"size"`
	SHA256 string `json:"sha256"`
}

// NewIndexEntry describes an envelope that Issue returned. White space around it does not count.
// A provisional certificate changes, so whoever lists one must also hand over those very bytes.
func NewIndexEntry(root ident.Root, envelope []byte) IndexEntry {
	envelope = bytes.TrimSpace(envelope)
	return IndexEntry{Root: root.Name(), Epoch: root.Epoch(), Size: len(envelope), SHA256: EnvelopeDigest(envelope)}
}

// EnvelopeDigest names a certificate's bytes, in an index and in the certificate that follows it.
func EnvelopeDigest(envelope []byte) string {
	sum := sha256.Sum256(envelope)
	return hex.EncodeToString(sum[:])
}

// IssueIndex returns the index in a signed DSSE envelope. Its epochs may come in any order.
func IssueIndex(index Index, signer Signer) ([]byte, error) {
	index.Certificates = slices.SortedFunc(slices.Values(index.Certificates), compareEntries)
	index.Pending = slices.SortedFunc(slices.Values(index.Pending), comparePending)
	if err := index.check(); err != nil {
		return nil, fmt.Errorf("no index can be issued: %w", err)
	}
	envelope, err := encodeEnvelope(index.payloadType(), &index, maxIndexSize, signer.KeyID, signer.sign)
	if err != nil {
		return nil, fmt.Errorf("signing the index: %w", err)
	}
	return envelope, nil
}

// VerifyIndex checks an index's signature and form. VerifyBundle also checks what it lists.
func VerifyIndex(envelope []byte, trust *Trust) (*Index, error) {
	index := new(Index)
	signedAs := indexPayloadType
	err := trust.openEnvelope(envelope, signedAs, index, maxIndexSize)
	if errors.Is(err, errPayloadType) {
		signedAs = firstIndexPayloadType
		if first := trust.openEnvelope(envelope, signedAs, index, maxIndexSize); !errors.Is(first, errPayloadType) {
			err = first
		}
	}
	if err == nil && signedAs != index.payloadType() {
		err = errors.New("it has the fields of another version than its type")
	}
	if err == nil {
		err = cmp.Or(trust.checkCluster(index.Cluster), index.check())
	}
	if err != nil {
		return nil, fmt.Errorf("invalid index: %w", err)
	}
	return index, nil
}

func compareEntries(a, b IndexEntry) int {
	return cmp.Or(cmp.Compare(a.Root, b.Root), cmp.Compare(a.Epoch, b.Epoch))
}

func comparePending(a, b PendingEntry) int {
	return cmp.Or(cmp.Compare(a.Root, b.Root), cmp.Compare(a.Epoch, b.Epoch))
}

func (x *Index) payloadType() string {
	if x.Selection == nil {
		return firstIndexPayloadType
	}
	return indexPayloadType
}

func (x *Index) check() error {
	if x.Cluster == "" || len(x.Certificates) == 0 && !x.Selection.isListedByAuthority() {
		return errors.New("it names no cluster or no certificate")
	}
	if len(x.Certificates) > MaxBundleCertificates {
		return fmt.Errorf("it lists %d certificates, and the limit is %d; split the incident",
			len(x.Certificates), MaxBundleCertificates)
	}
	for i, e := range x.Certificates {
		root, err := parseRoot(e.Root, e.Epoch)
		if err != nil {
			return err
		}
		if e.Size <= 0 || e.Size > MaxSize || len(e.SHA256) != 2*sha256.Size {
			return fmt.Errorf("the entry of %q has no possible size or digest", root)
		}
		if i > 0 && compareEntries(x.Certificates[i-1], e) >= 0 {
			return fmt.Errorf("%q is listed twice, or out of order", root)
		}
	}
	if !slices.IsSorted(x.WholeStops) {
		return errors.New("its whole stops are out of order")
	}
	if x.Selection != nil {
		if err := x.Selection.check(); err != nil {
			return err
		}
	}
	return x.checkPending()
}

func (x *Index) checkPending() error {
	if len(x.Pending) > 0 && !x.Selection.isListedByAuthority() {
		return errors.New("it has pending epochs, although the authority did not list its epochs")
	}
	for i, e := range x.Pending {
		root, err := parseRoot(e.Root, e.Epoch)
		if err != nil {
			return err
		}
		epoch := IndexEntry{Root: e.Root, Epoch: e.Epoch}
		_, isCertified := slices.BinarySearchFunc(x.Certificates, epoch, compareEntries)
		if isCertified || i > 0 && comparePending(x.Pending[i-1], e) >= 0 {
			return fmt.Errorf("%q is listed twice, or out of order", root)
		}
	}
	return nil
}

// root returns the epoch of an entry that has passed check.
func (e *IndexEntry) root() ident.Root { return ident.NewRoot(e.Root, e.Epoch) }

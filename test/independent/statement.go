package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
)

// This file reads certificates from docs/development/certificate-format.md alone, without the product's verifier.

type trustedKey struct {
	ID, Signer string
	PublicKey  []byte
}

type trust struct {
	Cluster string
	Keys    []trustedKey
}

type signature struct {
	KeyID string
	Sig   []byte
}

type signedBody struct {
	signature
	Body  []byte
	Batch struct {
		Index, Size     uint32
		TreeHash, Proof []byte
	}
}

type statement struct {
	Cluster, Root                      string
	Epoch, Revision                    uint32
	Issuer, RevokedBy, Reason, Verdict string
	Follows                            string
	Final, Forced                      bool
	Counts                             totals
	Grounds                            []countedGround
	Amendments                         []amendment
	Services                           []string
	Layouts                            map[string]map[string]uint32
	Scopes                             [][]string
	Carriers                           []entry
	Manifest                           *packedManifest
	Stop                               stopStatement
	Endings                            struct{ Finished, Stopped []uint64 }
	Seals                              sealsStatement
	Releases                           []releaseRecord
	Leaves, SignedAmendments           []signedBody

	got     instant
	bytes   [32]byte
	digests map[partition][32]byte
	// subject is the manifest's digest, and sealedSum the leaves' count for all the sealed carriers.
	subject   string
	sealedSum counts
	// signers has the ids of the keys that signed it and its leaves.
	signers []string
}

type stopStatement struct {
	Root    string
	Epoch   uint32
	Carrier string
	// Rest is set only in a partial stop.
	Rest string
	// Part is set if the carrier has had other roots.
	Part bool
}

func (s *statement) isStop() bool { return s.Stop != stopStatement{} }

type totals struct {
	AcceptedBeforeCut, Rejected, Rebound, Indeterminate    uint64
	Effects, Refused, Read, NotProcessed, Finished, Sealed uint64
}

func (t *totals) add(c counts) {
	t.Effects += c.Accepted
	t.Refused += c.Refused
	t.Read += c.Read
	t.NotProcessed += c.NotProcessed
}

type ground struct{ Service, Outcome, Declaration, Carrier, SettledBy, Note string }

type countedGround struct {
	ground
	Count uint64
}

type amendment struct{ Row, Service, Carrier, AttemptID, Outcome, AmendedBy, Note string }

type entry struct {
	ID, Name, Kind, Parent, Bucket, Ended string
	Scope                                 uint
	Shared                                bool
	counts
	ReboundTo      string
	ReboundToEpoch uint32
}

func (t *trust) signed(signer, kind string, body []byte, s signature) bool {
	text := fmt.Appendf(nil, "DSSEv1 %d %s %d %s", len(kind), kind, len(body), body)
	return slices.ContainsFunc(t.Keys, func(k trustedKey) bool {
		return k.Signer == signer && k.ID == s.KeyID && ed25519.Verify(k.PublicKey, text, s.Sig)
	})
}

// open checks the signatures, and that the predicate's numbers are those of the signed evidence.
func (t *trust) open(text string) (*statement, error) {
	var envelope struct {
		Payload    []byte
		Signatures []signature
	}
	if err := json.Unmarshal([]byte(text), &envelope); err != nil {
		return nil, err
	}
	if len(envelope.Signatures) != 1 ||
		!t.signed(authority, "application/vnd.in-toto+json", envelope.Payload, envelope.Signatures[0]) {
		return nil, errors.New("the authority has not signed it")
	}
	var payload struct {
		PredicateType string
		Subject       [1]struct{ Digest struct{ SHA256 string } }
		Predicate     statement
	}
	if err := json.Unmarshal(envelope.Payload, &payload); err != nil {
		return nil, err
	}
	s := &payload.Predicate
	s.bytes, s.signers = sha256.Sum256([]byte(text)), []string{envelope.Signatures[0].KeyID}
	s.subject = payload.Subject[0].Digest.SHA256
	format := "certificate/v2"
	if s.Manifest != nil {
		format = "certificate/v3"
		s.unpack()
	} else if s.isStop() {
		format = "stop/v1"
	}
	if payload.PredicateType != "https://github.com/rootfence/rootfence/"+format ||
		s.Cluster != t.Cluster || s.subject != hex.EncodeToString(manifestDigest(s)) {
		return nil, errors.New("its type, cluster or subject is wrong")
	}
	err := t.checkEvidence(s)
	s.Leaves, s.SignedAmendments, s.Services, s.Scopes, s.Manifest = nil, nil, nil, nil, nil
	return s, err
}

func (t *trust) checkEvidence(s *statement) error {
	s.digests = map[partition][32]byte{}
	e := evidence{trust: t, statement: s, sums: map[string]*counts{}, services: map[string]string{}}
	for _, c := range s.Carriers {
		e.sums[c.ID] = &counts{}
	}
	if s.Seals.Through > 0 {
		e.sums[s.carrierID(0)] = &s.sealedSum
	}
	return cmp.Or(e.readLeaves(manifestDigest(s)), e.readAmendments(), e.compare())
}

// evidence sums up what the services have signed in one certificate.
type evidence struct {
	*trust
	*statement
	sums map[string]*counts
	// services is by partition.
	services map[string]string
	read     []*leafv1.Leaf
}

func (e *evidence) readLeaves(manifest []byte) error {
	for _, signed := range e.Leaves {
		var leaf leafv1.Leaf
		if err := proto.Unmarshal(signed.Body, &leaf); err != nil {
			return err
		}
		b := signed.Batch
		batch := append(binary.BigEndian.AppendUint32(nil, b.Size), b.TreeHash...)
		top := treeHash(signed.Body, b.Index, b.Size, b.Proof)
		switch {
		case top == nil || !bytes.Equal(top, b.TreeHash):
			return fmt.Errorf("the proof of %s does not lead to its batch", leaf.Partition)
		case !e.signed(leaf.Service, "application/vnd.rootfence.leaves.v2", batch, signed.signature):
			return fmt.Errorf("%s has not signed its leaf", leaf.Partition)
		case leaf.ClusterId != e.trust.Cluster || leaf.Root != e.Root || leaf.Epoch != e.Epoch:
			return fmt.Errorf("the leaf of %s is for another epoch", leaf.Partition)
		case !bytes.Equal(leaf.ManifestDigest, manifest):
			return fmt.Errorf("%s was fenced with another manifest", leaf.Partition)
		case !bytes.Equal(leaf.StopDigest, stopDigest(e.statement)):
			return fmt.Errorf("%s has fenced another set of carriers", leaf.Partition)
		case slices.Contains(e.Seals.Services, leaf.Service) && e.isHome(&leaf, e.carrierID(0)) &&
			!bytes.Equal(leaf.SealedDigest, e.Seals.setDigest()):
			return fmt.Errorf("%s has signed for another set of sealed carriers", leaf.Partition)
		case e.Final && len(leaf.Open) > 0:
			return fmt.Errorf("it is final, and %s has an open permit", leaf.Partition)
		}
		e.services[leaf.Partition], e.read = leaf.Service, append(e.read, &leaf)
		addOnce(&e.signers, signed.KeyID)
		if len(leaf.RowsDigest) == sha256.Size {
			e.digests[partition{leaf.Service, leaf.Partition}] = [32]byte(leaf.RowsDigest)
		}
		for _, t := range leaf.Tallies {
			if sum := e.sums[t.Carrier]; sum != nil {
				sum.add(committed, t.Committed)
				sum.add(unknown, t.Unknown)
				sum.add(abandoned, t.Abandoned)
			}
		}
		for _, c := range leaf.Counts {
			if err := e.readCounts(c); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *evidence) readCounts(c *leafv1.Counts) error {
	lists := map[string][]uint64{
		committed: c.Committed, refused: c.Refused, read: c.Read,
		notProcessed: c.NotProcessed, unknown: c.Unknown, abandoned: c.Abandoned,
	}
	for bit, at := 0, 0; bit < 8*len(c.Carriers); bit++ {
		if c.Carriers[bit/8]>>(bit%8)&1 == 0 {
			continue
		}
		id := fmt.Sprintf("%s/%d/%d",
			cmp.Or(c.BirthRoot, e.Root), cmp.Or(c.BirthEpoch, e.Epoch), int(c.FirstOrdinal)+bit)
		if e.sums[id] == nil {
			return fmt.Errorf("a leaf counts %s, which is not in the manifest", id)
		}
		for outcome, list := range lists {
			if at < len(list) {
				e.sums[id].add(outcome, list[at])
			}
		}
		at++
	}
	return nil
}

func (e *evidence) readAmendments() error {
	var signedFor []amendment
	for _, signed := range e.SignedAmendments {
		var body leafv1.Amendments
		if err := proto.Unmarshal(signed.Body, &body); err != nil {
			return err
		}
		service := e.services[body.Partition]
		if body.Root != e.Root || body.Epoch != e.Epoch ||
			!e.signed(service, "application/vnd.rootfence.amendments.v2+protobuf", signed.Body, signed.signature) {
			return fmt.Errorf("%s has not signed its amendments for this epoch", body.Partition)
		}
		for _, a := range body.Amendments {
			sum := e.sums[a.Carrier]
			if sum == nil || sum.Unknown == 0 {
				return fmt.Errorf("%s has no unknown row to amend", a.Carrier)
			}
			sum.Unknown--
			sum.add(a.Outcome, 1)
			row := fmt.Sprintf("%s-%d", body.Partition, a.Sequence)
			signedFor = append(signedFor,
				amendment{row, service, a.Carrier, a.AttemptId, a.Outcome, a.AmendedBy, a.Note})
		}
	}
	if !slices.Equal(signedFor, e.Amendments) || (len(signedFor) == 0) != (e.Revision == 0) {
		return fmt.Errorf("revision %d lists %v, and the services signed %v", e.Revision, e.Amendments, signedFor)
	}
	return nil
}

func (s *statement) ending(position int) string {
	switch {
	case slices.Contains(s.Endings.Finished, uint64(position)):
		return finished
	case slices.Contains(s.Endings.Stopped, uint64(position)):
		return stopped
	}
	return ""
}

func (e *evidence) compare() error {
	for _, service := range e.Seals.Services {
		if e.Final && !e.Forced && !e.hasDrained(e.carrierID(0), service) {
			return fmt.Errorf("it is final, and %s has given no leaf for the sealed carriers", service)
		}
	}
	all := totals{Finished: uint64(len(e.Endings.Finished)), Sealed: e.Seals.Through - uint64(len(e.Seals.Listed))}
	all.add(e.sealedSum)
	buckets := map[string]*uint64{
		bucketAccepted: &all.AcceptedBeforeCut, bucketRejected: &all.Rejected,
		bucketRebound: &all.Rebound, bucketIndeterminate: &all.Indeterminate,
	}
	for i := range e.Carriers {
		c := &e.Carriers[i]
		if e.Manifest != nil {
			e.place(c)
			c.Ended = e.ending(i)
		}
		if c.counts != *e.sums[c.ID] || buckets[c.Bucket] == nil || c.Ended != e.ending(i) {
			return fmt.Errorf("it has %+v, and the leaves %+v", c, *e.sums[c.ID])
		}
		*buckets[c.Bucket]++
		all.add(c.counts)
	}
	if all != e.Counts {
		return fmt.Errorf("its counts are %+v, and its carriers give %+v", e.Counts, all)
	}
	return nil
}

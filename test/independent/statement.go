package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
)

// This file reads certificates from docs/certificate.md alone, without the product's verifier.

type trustedKey struct {
	ID, Signer string
	PublicKey  []byte
}

type trust struct{ Keys []trustedKey }

type signature struct {
	KeyID string
	Sig   []byte
}

type statement struct {
	Root                       string
	Epoch                      uint32
	RevokedBy, Reason, Verdict string
	Final, Forced              bool
	Carriers                   []entry
	Leaves                     []struct {
		signature
		Body  []byte
		Batch batch
	}

	got     instant
	bytes   [32]byte
	digests map[string][32]byte
}

type batch struct {
	Index, Size uint32
	Proof       []byte
}

// treeHash follows an inclusion proof from a leaf to the top.
func (b batch) treeHash(body []byte) []byte {
	hash := sha256.Sum256(append([]byte{0}, body...))
	at, last := b.Index, b.Size-1
	for sibling := range slices.Chunk(b.Proof, sha256.Size) {
		for at == last && at%2 == 0 && at != 0 {
			at, last = at/2, last/2
		}
		if at%2 == 1 {
			hash = sha256.Sum256(slices.Concat([]byte{1}, sibling, hash[:]))
		} else {
			hash = sha256.Sum256(slices.Concat([]byte{1}, hash[:], sibling))
		}
		at, last = at/2, last/2
	}
	return hash[:]
}

type entry struct {
	ID, Name, Parent, Bucket string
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

func (t *trust) open(text string) (*statement, error) {
	var envelope struct {
		Payload    []byte
		Signatures []signature
	}
	if err := json.Unmarshal([]byte(text), &envelope); err != nil {
		return nil, err
	}
	if len(envelope.Signatures) != 1 || !t.signed("authority", "application/vnd.in-toto+json", envelope.Payload, envelope.Signatures[0]) {
		return nil, errors.New("the authority has not signed it")
	}
	var payload struct{ Predicate statement }
	if err := json.Unmarshal(envelope.Payload, &payload); err != nil {
		return nil, err
	}
	s := &payload.Predicate
	s.bytes, s.digests = sha256.Sum256([]byte(text)), map[string][32]byte{}
	for _, signed := range s.Leaves {
		var leaf leafv1.Leaf
		if err := proto.Unmarshal(signed.Body, &leaf); err != nil {
			return nil, err
		}
		tree := append(binary.BigEndian.AppendUint32(nil, signed.Batch.Size), signed.Batch.treeHash(signed.Body)...)
		if leaf.Root != s.Root || leaf.Epoch != s.Epoch ||
			!t.signed(leaf.Service, "application/vnd.rootfence.leaves.v2", tree, signed.signature) {
			return nil, fmt.Errorf("%s has not signed its leaf for this epoch", leaf.Partition)
		}
		if s.Final && len(leaf.Open) > 0 {
			return nil, fmt.Errorf("it is final, and %s has an open permit", leaf.Partition)
		}
		if len(leaf.RowsDigest) == sha256.Size {
			s.digests[leaf.Partition] = [32]byte(leaf.RowsDigest)
		}
	}
	s.Leaves = nil
	return s, nil
}

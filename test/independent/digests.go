package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

// This file follows "Digests" in docs/development/certificate-format.md, and RFC 6962.

type counts struct{ Accepted, Refused, Read, NotProcessed, Unknown, Abandoned uint64 }

var outcomeCodes = map[string]byte{committed: 1, unknown: 4, abandoned: 5, refused: 6, read: 7, notProcessed: 8}

// add counts rows. It passes over "failed", which has none.
func (c *counts) add(outcome string, n uint64) {
	switch outcome {
	case committed:
		c.Accepted += n
	case refused:
		c.Refused += n
	case read:
		c.Read += n
	case notProcessed:
		c.NotProcessed += n
	case unknown:
		c.Unknown += n
	case abandoned:
		c.Abandoned += n
	}
}

type partition struct{ service, name string }

// tally sums up a ledger: counts by carrier, and a digest for each partition.
func tally(ledger []*apiv1.Receipt) (map[string]counts, map[partition][32]byte) {
	sums, hashes := map[string]counts{}, map[partition]hash.Hash{}
	var text []byte
	for _, r := range ledger {
		sum := sums[r.Carrier]
		sum.add(r.Outcome, 1)
		sums[r.Carrier] = sum
		name, _ := splitID(r.Id)
		p := partition{r.Service, name}
		if hashes[p] == nil {
			hashes[p] = sha256.New()
		}
		text = appendRow(text[:0], r)
		hashes[p].Write(text)
	}
	digests := map[partition][32]byte{}
	for p, h := range hashes {
		digests[p] = [32]byte(h.Sum(nil))
	}
	return sums, digests
}

func appendField(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func rootBytes(id string, epoch uint64) []byte {
	slot := sha256.Sum256([]byte(id))
	return binary.BigEndian.AppendUint32(append([]byte{slot[0], slot[1], byte(len(id))}, id...), uint32(epoch))
}

func carrierBytes(id string) []byte {
	birth, ordinal := splitNumber(id)
	return binary.BigEndian.AppendUint32(rootBytes(splitNumber(birth)), uint32(ordinal))
}

func appendRow(b []byte, r *apiv1.Receipt) []byte {
	_, sequence := splitID(r.Id)
	birth, ordinal := splitNumber(r.Carrier)
	b = appendField(append(b, r.PayloadDigest...), r.Key)
	b = binary.AppendUvarint(binary.AppendUvarint(b, sequence), uint64(r.TimeMs))
	b = binary.AppendUvarint(append(b, outcomeCodes[r.Outcome]), ordinal)
	if id, epoch := splitNumber(birth); id == r.Root && epoch == uint64(r.Epoch) {
		b = appendField(b, "")
	} else {
		b = appendField(b, string(rootBytes(id, epoch)))
	}
	b = binary.AppendUvarint(b, uint64(len(r.Result)))
	if len(r.Result) > sha256.Size {
		sum := sha256.Sum256(r.Result)
		b = append(b, sum[:]...)
	} else {
		b = append(b, r.Result...)
	}
	if r.AttemptId == "" {
		return append(b, 0)
	}
	_, attempt := splitID(r.AttemptId)
	b = binary.AppendUvarint(b, attempt)
	for _, text := range []string{r.Operation, r.ExternalRef, r.Declaration, r.SettledBy, r.Note} {
		b = appendField(b, text)
	}
	return b
}

// namesItsPlace checks what no digest covers, and a verifier must derive: an attempt's cluster and partition,
// and that the row is no amendment.
func namesItsPlace(cluster string, r *apiv1.Receipt) bool {
	partition, _ := splitID(r.Id)
	place, _ := splitID(r.AttemptId)
	return r.Amends == "" && (r.AttemptId == "" || place == cluster+"-"+partition)
}

// splitNumber splits a carrier's id, or an epoch's, at its last slash.
func splitNumber(id string) (rest string, number uint64) {
	at := strings.LastIndexByte(id, '/')
	number, _ = strconv.ParseUint(id[at+1:], 10, 64)
	return id[:max(at, 0)], number
}

// manifestDigest returns nil if a carrier's scope is not listed.
func manifestDigest(s *statement) []byte {
	if slices.ContainsFunc(s.Carriers, func(c entry) bool { return c.Scope >= uint(len(s.Scopes)) }) {
		return nil
	}
	root, rest := string(rootBytes(cmp.Or(s.Stop.Root, s.Root), uint64(cmp.Or(s.Stop.Epoch, s.Epoch)))), s.Carriers
	b := appendField([]byte("rootfence manifest v1\n"), root)
	if len(s.Services) > 0 {
		b = appendList(appendField([]byte("rootfence manifest v2\n"), root), s.Services)
		b, rest = appendBorn(b, s)
	}
	for _, c := range rest {
		b = append(b, carrierBytes(c.ID)...)
		if c.Parent == "" {
			b = append(b, 0)
		} else {
			b = append(append(b, 1), carrierBytes(c.Parent)...)
		}
		b = appendList(appendField(appendField(b, c.Name), c.Kind), s.Scopes[c.Scope])
		if c.Shared {
			b = append(b, 1)
		} else {
			b = append(b, 0)
		}
	}
	sum := sha256.Sum256(b)
	if s.isStop() {
		b = appendField([]byte("rootfence stop manifest v1\n"), string(rootBytes(s.Root, uint64(s.Epoch))))
		named := cmp.Or(s.Stop.Carrier, fmt.Sprintf("%s/%d/0", s.Stop.Root, s.Stop.Epoch))
		sum = sha256.Sum256(slices.Concat(b, carrierBytes(named), sum[:]))
	}
	if len(s.Layouts) > 0 {
		b = append([]byte("rootfence layouts v1\n"), sum[:]...)
		for _, id := range slices.Sorted(maps.Keys(s.Layouts)) {
			for _, service := range slices.Sorted(maps.Keys(s.Layouts[id])) {
				b = binary.BigEndian.AppendUint32(appendField(appendField(b, id), service), s.Layouts[id][service])
			}
		}
		sum = sha256.Sum256(b)
	}
	if len(s.Endings.Finished)+len(s.Endings.Stopped) > 0 {
		b = append([]byte("rootfence endings v1\n"), sum[:]...)
		for _, positions := range [][]uint64{s.Endings.Finished, s.Endings.Stopped} {
			b = binary.AppendUvarint(b, uint64(len(positions)))
			for _, position := range positions {
				b = binary.AppendUvarint(b, position)
			}
		}
		sum = sha256.Sum256(b)
	}
	return s.Seals.extend(sum[:])
}

// stopDigest returns nil for a root's certificate.
func stopDigest(s *statement) []byte {
	if !s.isStop() {
		return nil
	}
	var set [][]byte
	for _, c := range s.Carriers {
		set = append(set, carrierBytes(c.ID))
	}
	slices.SortFunc(set, bytes.Compare)
	b := appendField([]byte("rootfence stop set v1\n"), string(rootBytes(s.Stop.Root, uint64(s.Stop.Epoch))))
	sum := sha256.Sum256(append(b, slices.Concat(set...)...))
	return sum[:]
}

func appendList(b []byte, texts []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(texts)))
	for _, text := range texts {
		b = appendField(b, text)
	}
	return b
}

var kinds = []string{"task", "job", "callback", "reservation", "call", "step"}

// appendBorn appends the first carriers, as long as they are the epoch's own in order, and returns the others.
func appendBorn(b []byte, s *statement) (_ []byte, rest []entry) {
	own := fmt.Sprintf("%s/%d", s.Root, s.Epoch)
	var born, shared []byte
	var sharedCount uint64
	rest = s.Carriers
	next := s.Seals.after
	for ordinal := next(0); len(rest) > 0 && rest[0].ID == s.carrierID(ordinal); ordinal = next(ordinal) {
		c := rest[0]
		rest = rest[1:]
		parentsEpoch, parent := splitNumber(c.Parent)
		born = binary.AppendUvarint(born, parent)
		if c.Parent == "" || parentsEpoch == own {
			born = appendField(born, "")
		} else {
			born = appendField(born, string(rootBytes(splitNumber(parentsEpoch))))
		}
		var scope uint64
		for i, service := range s.Services {
			if slices.Contains(s.Scopes[c.Scope], service) {
				scope |= 1 << i
			}
		}
		born = binary.AppendUvarint(append(appendField(born, c.Name), byte(slices.Index(kinds, c.Kind))), scope)
		if c.Shared {
			shared, sharedCount = binary.AppendUvarint(shared, ordinal), sharedCount+1
		}
	}
	return append(binary.AppendUvarint(appendField(b, string(born)), sharedCount), shared...), rest
}

// treeHash follows the definition of an audit path: a tree splits at the largest power of two below its size,
// and the last hash of a proof is that of the other side. It returns nil for a proof of the wrong length.
func treeHash(body []byte, index, size uint32, proof []byte) []byte {
	if index >= size || (size == 1) != (len(proof) == 0) || len(proof)%sha256.Size != 0 {
		return nil
	}
	if size == 1 {
		sum := sha256.Sum256(slices.Concat([]byte{0}, body))
		return sum[:]
	}
	split, last := uint32(1)<<(bits.Len32(size-1)-1), len(proof)-sha256.Size
	left, right := proof[last:], proof[last:]
	if index < split {
		left = treeHash(body, index, split, proof[:last])
	} else {
		right = treeHash(body, index-split, size-split, proof[:last])
	}
	if left == nil || right == nil {
		return nil
	}
	sum := sha256.Sum256(slices.Concat([]byte{1}, left, right))
	return sum[:]
}

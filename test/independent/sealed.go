package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// This file follows "Seals" in docs/development/certificate-format.md.

type sealsStatement struct {
	Last, LastDigest string
	Through          uint64
	Listed           []uint64
	Services         []string
}

func (s *sealsStatement) has(ordinal uint64) bool {
	return ordinal >= 1 && ordinal <= s.Through && !slices.Contains(s.Listed, ordinal)
}

// after returns the next ordinal that is not sealed.
func (s *sealsStatement) after(ordinal uint64) uint64 {
	for ordinal++; s.has(ordinal); {
		ordinal++
	}
	return ordinal
}

func (s *sealsStatement) setDigest() []byte {
	b := binary.AppendUvarint([]byte("rootfence sealed set v1\n"), s.Through)
	for _, ordinal := range s.Listed {
		b = binary.AppendUvarint(b, ordinal)
	}
	sum := sha256.Sum256(b)
	return sum[:]
}

// extend returns the manifest's digest with the seals.
func (s *sealsStatement) extend(digest []byte) []byte {
	if s.Last == "" {
		return digest
	}
	b := appendField(appendField(append([]byte("rootfence seals v1\n"), digest...), s.Last), s.LastDigest)
	sum := sha256.Sum256(appendList(append(b, s.setDigest()...), s.Services))
	return sum[:]
}

func (s *statement) hasSealed(carrier string) bool {
	if s.Seals.Through == 0 {
		return false
	}
	_, ordinal := splitNumber(carrier)
	return s.Seals.has(ordinal) && carrier == s.carrierID(ordinal)
}

// carrierID names a carrier of the epoch's own. The ordinal 0 stands for all that are sealed.
func (s *statement) carrierID(ordinal uint64) string {
	return fmt.Sprintf("%s/%d/%d", s.Root, s.Epoch, ordinal)
}

// Package ident names roots, carriers and acceptances.
//
// Every name has one spelling, which the API, the ledger and certificates
// share. Binary keys start with the slot, so a range of slots is a range of keys.
package ident

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// MaxRootName is the longest root id, in bytes.
const MaxRootName = 128

// Slot places a root, and every carrier born under it, in one authority shard
// and in one partition of each service.
type Slot uint16

// LastSlot is the highest slot.
const LastSlot Slot = 1<<16 - 1

// SlotOf returns the slot of a root id: the first two bytes of its SHA-256.
func SlotOf(name string) Slot {
	sum := sha256.Sum256([]byte(name))
	return Slot(binary.BigEndian.Uint16(sum[:]))
}

// Root is one epoch of a root, as a binary key: slot, length of the id, id,
// epoch. No key is a prefix of another. The zero value names nothing.
type Root string

const rootOverhead = 2 + 1 + 4

// NewRoot returns the key of an epoch. The id must be at most MaxRootName bytes.
func NewRoot(name string, epoch uint32) Root {
	if len(name) > MaxRootName {
		panic(fmt.Sprintf("ident: root id of %d bytes", len(name)))
	}
	key := make([]byte, 0, rootOverhead+len(name))
	key = binary.BigEndian.AppendUint16(key, uint16(SlotOf(name)))
	key = append(append(key, byte(len(name))), name...)
	return Root(binary.BigEndian.AppendUint32(key, epoch))
}

// RootLen returns the length of the Root that b starts with, or 0 if it starts with none.
func RootLen[B ~string | ~[]byte](b B) int {
	if len(b) < rootOverhead || b[2] > MaxRootName || len(b) < rootOverhead+int(b[2]) {
		return 0
	}
	return rootOverhead + int(b[2])
}

// Slot returns the slot of the root's id.
func (r Root) Slot() Slot { return Slot(r[0])<<8 | Slot(r[1]) }

// Name returns the id that the root's issuer chose.
func (r Root) Name() string { return string(r[3 : len(r)-4]) }

// Epoch returns the epoch, which counts from 1.
func (r Root) Epoch() uint32 { return binary.BigEndian.Uint32([]byte(r[len(r)-4:])) }

// String returns "ID/EPOCH".
func (r Root) String() string {
	return r.Name() + "/" + strconv.FormatUint(uint64(r.Epoch()), 10)
}

// Carrier is a carrier's identity for life: the epoch that it was born under,
// and its ordinal in that epoch's manifest. Ordinal 0 stands for the root itself.
type Carrier struct {
	Birth   Root
	Ordinal uint32
}

// Home returns the slot that decides where all of the carrier's effects go.
func (c Carrier) Home() Slot { return c.Birth.Slot() }

// Compare orders carriers as their keys are ordered.
func (c Carrier) Compare(other Carrier) int {
	return cmp.Or(cmp.Compare(c.Birth, other.Birth), cmp.Compare(c.Ordinal, other.Ordinal))
}

// AppendID appends the carrier's id, "ROOT/EPOCH/ORDINAL".
func (c Carrier) AppendID(b []byte) []byte {
	b = append(append(b, c.Birth.Name()...), '/')
	b = append(strconv.AppendUint(b, uint64(c.Birth.Epoch()), 10), '/')
	return strconv.AppendUint(b, uint64(c.Ordinal), 10)
}

// String returns the carrier's id.
func (c Carrier) String() string {
	var buf [MaxRootName + 22]byte
	return string(c.AppendID(buf[:0]))
}

// ParseCarrier reads a carrier's id. It refuses every spelling but String's.
func ParseCarrier(id string) (Carrier, error) {
	rest, ordinal := cutNumber(id, '/', 32)
	name, epoch := cutNumber(rest, '/', 32)
	if ordinal == 0 || epoch == 0 || name == "" || len(name) > MaxRootName {
		return Carrier{}, fmt.Errorf("%.160q is not a carrier id of the form ROOT/EPOCH/NUMBER", id)
	}
	return Carrier{Birth: NewRoot(name, uint32(epoch)), Ordinal: uint32(ordinal)}, nil
}

// AppendKey appends the carrier's binary key.
func (c Carrier) AppendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, c.Birth...), c.Ordinal)
}

// Key returns the carrier's binary key.
func (c Carrier) Key() []byte { return c.AppendKey(make([]byte, 0, len(c.Birth)+4)) }

// CarrierFromKey reads a binary key. It returns the zero Carrier for anything else.
func CarrierFromKey[B ~string | ~[]byte](key B) Carrier {
	n := RootLen(key)
	if n == 0 || len(key) != n+4 {
		return Carrier{}
	}
	return Carrier{Birth: Root(key[:n]), Ordinal: binary.BigEndian.Uint32([]byte(key[n:]))}
}

// AcceptanceID returns the id of a ledger row, "PARTITION-SEQUENCE".
func AcceptanceID(partition string, sequence uint64) string {
	var buf [96]byte
	return string(strconv.AppendUint(append(append(buf[:0], partition...), '-'), sequence, 10))
}

// ParseAcceptanceID reads the id of a ledger row.
func ParseAcceptanceID(id string) (partition string, sequence uint64, err error) {
	partition, sequence = cutNumber(id, '-', 64)
	if partition == "" || sequence == 0 {
		return "", 0, fmt.Errorf("%.160q is not an acceptance id of the form PARTITION-NUMBER", id)
	}
	return partition, sequence, nil
}

// cutNumber splits s at its last separator. The number is 0 unless a positive
// decimal without a sign or leading zeros follows the separator.
func cutNumber(s string, separator byte, bits int) (rest string, number uint64) {
	at := strings.LastIndexByte(s, separator)
	if at < 0 || strings.HasPrefix(s[at+1:], "0") {
		return "", 0
	}
	number, err := strconv.ParseUint(s[at+1:], 10, bits)
	if err != nil {
		return "", 0
	}
	return s[:at], number
}

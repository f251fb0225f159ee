package record

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
)

// StampedKeyBytes is the length of a key that is a UUIDv7, which is the longest.
const StampedKeyBytes = 36

// KeyOf returns the idempotency key of an effect that has its due time.
func (r *Record) KeyOf(id EffectID) string {
	return string(r.AppendKeyOf(make([]byte, 0, StampedKeyBytes), id))
}

// AppendKeyOf appends what KeyOf returns. A stamp is the effect's due time, so every delivery has the same.
func (r *Record) AppendKeyOf(b []byte, id EffectID) []byte {
	random := (uint64(id) + 1) * scramble
	if float64(random>>32)/(1<<32) >= r.StampedFraction {
		return AppendKey(b, id)
	}
	const version, variant = 7 << 12, 2 << 62
	var raw [16]byte
	ms := uint64(r.Origin.Add(r.Effects.At(id).Due).UnixMilli())
	binary.BigEndian.PutUint64(raw[:], ms<<16|version|random>>52)
	binary.BigEndian.PutUint64(raw[8:], variant|random&(1<<62-1))
	for _, group := range [...][]byte{raw[:4], raw[4:6], raw[6:8], raw[8:10]} {
		b = append(hex.AppendEncode(b, group), '-')
	}
	return hex.AppendEncode(b, raw[10:])
}

// EffectKeyed returns the effect that has the key, if the run made one.
func (r *Record) EffectKeyed(key string) (EffectID, bool) {
	// Both kinds of key end in the low half of the scrambled id, and a multiplication's low half can be undone.
	low, err := strconv.ParseUint(key[max(len(key)-8, 0):], 16, 32)
	id := EffectID(low*unscramble - 1)
	var room [StampedKeyBytes]byte
	return id, err == nil && id < r.Effects.Len() && string(r.AppendKeyOf(room[:0], id)) == key
}

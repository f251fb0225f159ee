package ledger

import (
	"strings"
	"time"
)

// A row is timely if its key's stamp is at most maxLag before its own time, and at most maxLead after it. Only such a
// row is found by its stamp, so that a far stamp cannot send other keys' lookups to the archive. These limits and the
// reading of stamps are part of the format.
const (
	maxLag  = 24 * time.Hour
	maxLead = time.Minute
)

// StampOf returns the time, in milliseconds, of a key that begins with a UUIDv7 or a ULID. Any other key gives 0.
func StampOf(key []byte) int64 {
	const uuidLength, ulidLength = 36, 26
	if len(key) >= uuidLength && key[8] == '-' && key[13] == '-' && key[14] == '7' {
		return max(hexDigits.read(hexDigits.read(0, key[:8]), key[9:13]), 0)
	}
	if len(key) >= ulidLength {
		return max(ulidDigits.read(0, key[:10]), 0)
	}
	return 0
}

// TimelyStamp returns the stamp of the row's key, or 0 if the row is not timely.
func (r *Row) TimelyStamp() int64 {
	stamp := StampOf(r.Key)
	if stamp < r.TimeMs-maxLag.Milliseconds() || stamp > r.TimeMs+maxLead.Milliseconds() {
		return 0
	}
	return stamp
}

// digits has each character's value plus one, or 0.
type digits struct {
	values [256]uint8
	base   int64
}

var hexDigits, ulidDigits = newDigits("0123456789abcdef"), newDigits("0123456789abcdefghjkmnpqrstvwxyz")

func newDigits(lower string) *digits {
	d, upper := &digits{base: int64(len(lower))}, strings.ToUpper(lower)
	for i := range len(lower) {
		d.values[lower[i]], d.values[upper[i]] = uint8(i+1), uint8(i+1)
	}
	return d
}

// read appends the text's digits to a number. It returns -1 if the number is that, or a character is no digit.
func (d *digits) read(number int64, text []byte) int64 {
	for _, c := range text {
		if number < 0 || d.values[c] == 0 {
			return -1
		}
		number = number*d.base + int64(d.values[c]-1)
	}
	return number
}

// Package codec reads and writes the few binary formats that are too hot for
// protobuf: a sequence of varints and length-prefixed bytes, with no tags.
package codec

import (
	"encoding/binary"
	"unsafe"
)

// AppendBytes appends a length and the bytes.
func AppendBytes[B ~string | ~[]byte](b []byte, value B) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

// AppendNumbers appends each number as a varint.
func AppendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// View returns b as a string without copying it. b must never change afterwards.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// BytesOf views s as bytes, for callees that only read.
func BytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// Reader consumes a buffer without copying it. After the first malformed field
// it returns zero values, so one check of Failed at the end is enough.
type Reader struct {
	Rest   []byte
	Failed bool
}

// Uvarint reads a number.
func (r *Reader) Uvarint() uint64 {
	if rest := r.Rest; len(rest) > 0 && rest[0] < 0x80 {
		r.Rest = rest[1:]
		return uint64(rest[0])
	}
	value, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Rest, r.Failed = nil, true
		return 0
	}
	r.Rest = r.Rest[n:]
	return value
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Fixed(1); b != nil {
		return b[0]
	}
	return 0
}

// Fixed reads n bytes.
func (r *Reader) Fixed(n uint64) []byte {
	if n > uint64(len(r.Rest)) {
		r.Rest, r.Failed = nil, true
		return nil
	}
	value := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return value
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte {
	if rest := r.Rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		r.Rest = rest[end:]
		return rest[1:end:end]
	}
	return r.Fixed(r.Uvarint())
}

// Fields does what a call of Bytes for each field would. It is faster, since its place stays in a register.
func (r *Reader) Fields(fields ...*[]byte) {
	rest, at := r.Rest, 0
	for _, field := range fields {
		if at < len(rest) && rest[at] < 0x80 {
			if end := at + 1 + int(rest[at]); end <= len(rest) {
				*field, at = rest[at+1:end:end], end
				continue
			}
		}
		r.Rest = rest[at:]
		*field = r.Bytes()
		rest, at = r.Rest, 0
	}
	r.Rest = rest[at:]
}

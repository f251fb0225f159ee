package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A batch on disk is a header and a payload, padded with zeros to a block:
//
//	salt 8 | checksum 4 | length 4 | sequence 8 | format 1 | payload
//
// The checksum covers what follows it. The salt is random for each use of a
// segment, so neither what a recycled file held before nor anything that a
// client puts in a payload can pass for a batch.
const (
	checksumAt = 8
	lengthAt   = 12
	sequenceAt = 16
	formatAt   = 24
	headerSize = 25

	// The two formats differ only in their number. A program that knows no twins refuses the second (mark.go).
	plainFormat, twinFormat = 1, 2
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendBatch(b []byte, salt, sequence uint64, format byte, payload []byte) []byte {
	start := len(b)
	b = order.AppendUint32(order.AppendUint64(b, salt), 0)
	b = order.AppendUint64(order.AppendUint32(b, uint32(len(payload))), sequence)
	b = append(append(b, format), payload...)
	order.PutUint32(b[start+checksumAt:], crc32.Checksum(b[start+lengthAt:], castagnoli))
	return b
}

// scan visits each intact batch of a segment, also those that follow damage.
func scan(content []byte, salt uint64, visit func(sequence uint64, payload []byte) error) error {
	marker := order.AppendUint64(nil, salt)
	for {
		at := bytes.Index(content, marker)
		if at < 0 || len(content)-at < headerSize {
			return nil
		}
		content = content[at:]
		end := headerSize + int64(order.Uint32(content[lengthAt:]))
		if end > int64(len(content)) ||
			crc32.Checksum(content[lengthAt:end], castagnoli) != order.Uint32(content[checksumAt:]) {
			content = content[1:]
			continue
		}
		if v := content[formatAt]; v != plainFormat && v != twinFormat {
			return fmt.Errorf("it has format %d and this program reads up to %d; run the version that wrote it",
				v, twinFormat)
		}
		if err := visit(order.Uint64(content[sequenceAt:]), content[headerSize:end:end]); err != nil {
			return err
		}
		content = content[end:]
	}
}

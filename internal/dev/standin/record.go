package standin

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// The record is recordHeader and then entries. An entry is its length and CRC-32,
// its numbers, and its attempt id, carrier and key, each ended by a zero byte.
const (
	recordHeader = "rootfence upstream record v1\n"
	frameBytes   = 4 + 4
	numberBytes  = 8 + 8 + 8 + 1
	maxEntry     = 4096
)

const (
	flagReal = 1 << iota
	flagLostReply
)

// Entry is one call that an upstream took, whether or not it became real.
type Entry struct {
	AttemptID string
	// Carrier is the carrier's id.
	Carrier, Key string
	// Began and Ended are the upstream's wall clock, in Unix nanoseconds. A real effect became so at Ended.
	Began, Ended int64
	// Delay is the time that was drawn for it.
	Delay           time.Duration
	Real, LostReply bool
}

// Birth returns the root and epoch that the carrier was born under. Only the
// sink knows which root's authority a rebound carrier used: see the attempt's receipt.
func (e *Entry) Birth() ident.Root {
	carrier, _ := ident.ParseCarrier(e.Carrier)
	return carrier.Birth
}

// isVoid reports that the entry is no call, but a resolver's voiding of the attempt.
func (e *Entry) isVoid() bool { return e.Carrier == "" }

func (e *Entry) append(b []byte) []byte {
	start := len(b)
	b = append(b, make([]byte, frameBytes)...)
	for _, n := range [...]int64{e.Began, e.Ended, int64(e.Delay)} {
		b = binary.BigEndian.AppendUint64(b, uint64(n))
	}
	var flags byte
	if e.Real {
		flags |= flagReal
	}
	if e.LostReply {
		flags |= flagLostReply
	}
	b = append(b, flags)
	for _, text := range [...]string{e.AttemptID, e.Carrier, e.Key} {
		b = append(append(b, text...), 0)
	}
	body := b[start+frameBytes:]
	binary.BigEndian.PutUint32(b[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(b[start+4:], crc32.ChecksumIEEE(body))
	return b
}

func (e *Entry) decode(body []byte) {
	number := func(i int) int64 { return int64(binary.BigEndian.Uint64(body[8*i:])) }
	flags := body[numberBytes-1]
	*e = Entry{
		Began: number(0), Ended: number(1), Delay: time.Duration(number(2)), Real: flags&flagReal != 0,
		LostReply: flags&flagLostReply != 0,
	}
	texts := string(body[numberBytes:])
	for _, text := range [...]*string{&e.AttemptID, &e.Carrier, &e.Key} {
		*text, texts, _ = strings.Cut(texts, "\x00")
	}
}

// readEntries visits entries until the input ends, and returns how many bytes were whole ones.
// An entry that is cut short gives io.ErrUnexpectedEOF.
func readEntries(from io.Reader, visit func(*Entry)) (whole int64, err error) {
	in := bufio.NewReaderSize(from, 1<<20)
	var entry Entry
	for buffer := make([]byte, frameBytes+maxEntry); ; {
		if _, err := io.ReadFull(in, buffer[:frameBytes]); errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return whole, err
		}
		size := binary.BigEndian.Uint32(buffer)
		body := buffer[frameBytes:][:min(size, maxEntry)]
		if size >= numberBytes && size <= maxEntry {
			if _, err := io.ReadFull(in, body); errors.Is(err, io.EOF) {
				return whole, io.ErrUnexpectedEOF
			} else if err != nil {
				return whole, err
			}
		}
		if size < numberBytes || size > maxEntry || crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(buffer[4:]) {
			return whole, fmt.Errorf("the entry at byte %d is damaged; start again in an empty directory",
				whole+int64(len(recordHeader)))
		}
		entry.decode(body)
		visit(&entry)
		whole += frameBytes + int64(size)
	}
}

// record is the file. It is written before any reply leaves, so it survives a
// killed process. It is synced only at Close, so it does not survive a power loss.
type record struct {
	file *os.File
	// size counts the bytes of entries that are written.
	size      int64
	unwritten []byte
}

func openRecord(dir string, visit func(*Entry)) (*record, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "record"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	r := &record{file: file}
	if err := r.recover(visit); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return r, nil
}

func (r *record) recover(visit func(*Entry)) error {
	if err := syscall.Flock(int(r.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another upstream is using it (%w); give each its own directory", err)
	}
	header := make([]byte, len(recordHeader))
	_, err := io.ReadFull(r.file, header)
	if errors.Is(err, io.EOF) {
		_, err = r.file.WriteString(recordHeader)
		return err
	}
	if string(header) != recordHeader {
		return errors.New("it is not an upstream's record of version 1; choose another directory")
	}
	// An entry that is cut short was never answered.
	if r.size, err = readEntries(r.file, visit); errors.Is(err, io.ErrUnexpectedEOF) {
		return r.file.Truncate(int64(len(recordHeader)) + r.size)
	}
	return err
}

func (r *record) add(e *Entry) { r.unwritten = e.append(r.unwritten) }

func (r *record) write() error {
	if len(r.unwritten) == 0 {
		return nil
	}
	if _, err := r.file.Write(r.unwritten); err != nil {
		return err
	}
	r.size, r.unwritten = r.size+int64(len(r.unwritten)), r.unwritten[:0]
	return nil
}

// section returns the entries that are written now. It may be read while more are added.
func (r *record) section() *io.SectionReader {
	return io.NewSectionReader(r.file, int64(len(recordHeader)), r.size)
}

func (r *record) close() error { return errors.Join(r.file.Sync(), r.file.Close()) }

package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sort"
	"sync"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// segmented is a store that keeps the ledger's chunks out of Pebble. Each checkpoint streams its
// chunks into one immutable file, which ends with a table of them. The real ledger runs on it.
//
// Its costs are lower bounds: the place of every chunk stays in memory, a start reads every table, and
// it has no snapshots. A product would store each root's places when the root's tail is indexed.
type segmented struct {
	store.DB
	dir string

	mu     sync.RWMutex
	files  []*os.File
	chunks map[string]*[]chunkPlace
}

type chunkPlace struct {
	lastSequence              uint64
	file, offset, size, check uint32
}

const sequenceBytes = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func splitChunkKey(key []byte) (root []byte, sequence uint64) {
	at := len(key) - sequenceBytes
	return key[1:at], binary.BigEndian.Uint64(key[at:])
}

func (s *segmented) nextPath() string {
	return filepath.Join(s.dir, fmt.Sprintf("%08d.rows", len(s.files)))
}

func openSegmented(db store.DB, dir string) (store.DB, error) {
	s := &segmented{DB: db, dir: dir, chunks: map[string]*[]chunkPlace{}}
	for {
		file, err := os.Open(s.nextPath())
		if errors.Is(err, fs.ErrNotExist) {
			return s, nil
		} else if err != nil {
			return nil, err
		}
		table, err := readTable(file)
		if err != nil {
			return nil, err
		}
		s.adopt(file, table)
	}
}

func readTable(file *os.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var size [4]byte
	end := info.Size() - int64(len(size))
	if _, err := file.ReadAt(size[:], end); err != nil {
		return nil, err
	}
	table := make([]byte, binary.BigEndian.Uint32(size[:]))
	_, err = file.ReadAt(table, end-int64(len(table)))
	return table, err
}

func (s *segmented) adopt(file *os.File, table []byte) {
	s.mu.Lock()
	place := chunkPlace{file: uint32(len(s.files))}
	s.files = append(s.files, file)
	s.mu.Unlock()
	for r := (codec.Reader{Rest: table}); len(r.Rest) > 0; place.offset += place.size {
		root, sequence := splitChunkKey(r.Bytes())
		place.lastSequence, place.size, place.check = sequence, uint32(r.Uvarint()), uint32(r.Uvarint())
		s.mu.Lock()
		places := s.chunks[string(root)]
		if places == nil {
			places = new([]chunkPlace)
			s.chunks[string(root)] = places
		}
		*places = append(*places, place)
		s.mu.Unlock()
	}
}

type segmentWriter struct {
	store.Writer
	out   *bufio.Writer
	table []byte
}

func (w *segmentWriter) Set(key, value []byte) {
	if key[0] != store.Permanent {
		w.Writer.Set(key, value)
		return
	}
	_, _ = w.out.Write(value) // Flush returns the error.
	w.table = codec.AppendBytes(w.table, key)
	w.table = codec.AppendNumbers(w.table, uint64(len(value)), uint64(crc32.Checksum(value, castagnoli)))
}

func (s *segmented) Commit(fill func(store.Writer)) error {
	file, err := os.Create(s.nextPath())
	if err != nil {
		return err
	}
	var written error
	err = s.DB.Commit(func(keys store.Writer) {
		w := &segmentWriter{Writer: keys, out: bufio.NewWriterSize(file, 256<<10)}
		fill(w)
		_, _ = w.out.Write(binary.BigEndian.AppendUint32(w.table, uint32(len(w.table))))
		written = errors.Join(w.out.Flush(), file.Sync())
		s.adopt(file, w.table)
	})
	return errors.Join(err, written)
}

// Scan serves the ledger's scans of chunks, which are always within one root.
func (s *segmented) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if from[0] != store.Permanent {
		s.DB.Scan(from, to, visit)
		return
	}
	root, first := splitChunkKey(from)
	_, end := splitChunkKey(to)
	var places []chunkPlace
	s.mu.RLock()
	files := s.files
	if found := s.chunks[string(root)]; found != nil {
		places = *found
	}
	s.mu.RUnlock()
	key, buffer := append([]byte(nil), from...), make([]byte, 0, 512)
	for _, p := range places[sort.Search(len(places), func(i int) bool { return places[i].lastSequence >= first }):] {
		if p.lastSequence >= end {
			return
		}
		buffer = append(buffer[:0], make([]byte, p.size)...)
		_, err := files[p.file].ReadAt(buffer, int64(p.offset))
		if err != nil || crc32.Checksum(buffer, castagnoli) != p.check {
			panic(&store.ReadError{Err: errors.Join(err, errors.New("a chunk is damaged"))})
		}
		binary.BigEndian.PutUint64(key[len(key)-sequenceBytes:], p.lastSequence)
		if !visit(key, buffer) {
			return
		}
	}
}

func (s *segmented) Close() error {
	err := s.DB.Close()
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

package archive

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Past is what a new generation's group begins from: some batches of the same group in the generation before.
type Past struct {
	Folder
	// First and Last are the batches. Both are 0 for a group that wrote none.
	First, Last uint64
	// Digest is that of the last. It is nil if no restore point has named it.
	Digest []byte
	// Behind says that the other groups may know of more than the batches have.
	Behind bool
	// Loss describes the generation before, and RestoredMs is when this one began.
	Loss       *pb.Loss
	RestoredMs int64
	// Trust has that generation's keys, and Signer is who signs the group's batches.
	Trust  *certificate.Trust
	Signer string
	// Webhooks has the ids of those that the new generation begins with.
	Webhooks []uint64
	// Peers has the past of the other groups that got copies of some of this one's changes.
	Peers []Past
}

// copyMs is how long a change may take to be copied from one group to its peers.
const copyMs = 10_000

// EachLaterNote visits the notes that the peers made after this group's last batch, or shortly before it.
func (p *Past) EachLaterNote(visit func(Note) error) error {
	own, err := p.OpenSigned(p.Last, p.Trust, p.Signer)
	if err != nil {
		return err
	}
	for _, peer := range p.Peers {
		oldest := max(peer.First, 1)
		for peer.First = peer.Last + 1; peer.First > oldest; peer.First-- {
			batch, err := peer.OpenSigned(peer.First-1, peer.Trust, peer.Signer)
			if err != nil {
				return err
			}
			if batch.Info.TimeMs < own.Info.TimeMs-copyMs {
				break
			}
		}
		if err := peer.EachNote(visit); err != nil {
			return err
		}
	}
	return nil
}

// readAhead is how many batches a restore reads at a time.
const readAhead = 16

// EachNote visits the notes of all the batches, in order.
func (p *Past) EachNote(visit func(Note) error) error { return p.read(false, visit) }

// Check is EachNote, and also reads the batches' rows.
func (p *Past) Check(visit func(Note) error) error { return p.read(true, visit) }

// Open reads the header of one of the group's batches, and checks it.
func (p *Past) Open(number uint64) (*Batch, error) {
	batch, err := p.OpenSigned(number, p.Trust, p.Signer)
	if err == nil && number == p.Last && p.Digest != nil && !bytes.Equal(batch.Digest(), p.Digest) {
		err = damaged(batch.name, "it is not the one that the restore point names")
	}
	return batch, err
}

func (p *Past) fetch(number uint64, withRows bool) (notes []byte, err error) {
	batch, err := p.Open(number)
	if err == nil && withRows {
		_, err = batch.Rows()
	}
	if err != nil {
		return nil, err
	}
	return batch.Notes()
}

// BatchError says which batch could not be read.
type BatchError struct {
	Group  string
	Number uint64
	Err    error
}

func (e *BatchError) Error() string {
	return fmt.Sprintf("batch %d of %s: %v", e.Number, e.Group, e.Err)
}

func (e *BatchError) Unwrap() error { return e.Err }

func (p *Past) read(withRows bool, visit func(Note) error) error {
	type fetched struct {
		notes []byte
		err   error
	}
	var coming []chan fetched
	defer func() {
		for _, result := range coming {
			<-result
		}
	}()
	for number := max(p.First, 1); number <= p.Last; number++ {
		for next := number + uint64(len(coming)); next <= p.Last && len(coming) < readAhead; next++ {
			result := make(chan fetched, 1)
			coming = append(coming, result)
			go func() {
				notes, err := p.fetch(next, withRows)
				result <- fetched{notes, err}
			}()
		}
		batch := <-coming[0]
		coming = coming[1:]
		if batch.err == nil {
			batch.err = EachNote(batch.notes, visit)
		}
		if batch.err != nil {
			return &BatchError{p.Group, number, batch.err}
		}
	}
	return nil
}

// seedBytes is how much a Seeder holds before it writes.
const seedBytes = 32 << 20

// Seeder writes keys into a new store, many at a time. The last write to a key stands.
type Seeder struct {
	DB store.DB
	// waiting has nil for a key to delete.
	waiting map[string][]byte
	bytes   int
}

// Write takes the note of a mirrored table.
func (s *Seeder) Write(note Note) error {
	if s.waiting == nil {
		s.waiting = map[string][]byte{}
	}
	var value []byte
	if note.Kind&Deleted == 0 {
		value = append([]byte{}, note.Value...)
	}
	key := string(append([]byte{note.Kind &^ Deleted}, note.Key...))
	if _, again := s.waiting[key]; !again {
		s.bytes += len(key) + len(value)
	}
	if s.waiting[key] = value; s.bytes < seedBytes {
		return nil
	}
	return s.Flush()
}

// Flush stores all that has been written.
func (s *Seeder) Flush() error {
	waiting := s.waiting
	s.waiting, s.bytes = nil, 0
	return s.DB.Commit(func(w store.Writer) {
		for _, key := range slices.Sorted(maps.Keys(waiting)) {
			if value := waiting[key]; value == nil {
				w.Delete([]byte(key))
			} else {
				w.Set([]byte(key), value)
			}
		}
	})
}

// Save stores a machine's changes at once.
func Save(db store.DB, changes store.Checkpoint) error {
	err := db.Commit(changes.Write)
	if err == nil {
		changes.Done()
	}
	return err
}

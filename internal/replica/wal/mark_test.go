package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/test/must"
)

const slotSize = 128

// marked is a log and its marker, each on a disk of its own. Each batch's summary is its payload.
type marked struct {
	t           *testing.T
	logs, marks *disk.Memory
	log         *Log
	marker      *Marker
	read        []string
}

func newMarked(t *testing.T, payloads ...string) *marked {
	m := &marked{t: t, logs: disk.NewMemory(), marks: disk.NewMemory()}
	must.Do(t, errors.Join(Create(m.logs), CreateMarker(m.marks)))
	m.start()
	m.append(payloads...)
	return m
}

// start reports whether the log has lost its end.
func (m *marked) start() (lost bool) {
	m.marker, m.read = must.Get(OpenMarker(m.marks, slotSize)), nil
	m.log = must.Get(m.marker.OpenLog(m.logs, segmentSize, rand.Uint64, func(b Batch) error {
		m.read = append(m.read, string(b.Payload))
		return nil
	}))
	last, _, known := m.marker.Last()
	return known && m.log.LastBatch() < last
}

func (m *marked) append(payloads ...string) {
	for _, p := range payloads {
		must.Do(m.t, m.marker.Append(m.log, []byte(p), []byte(p), true))
	}
}

// interrupt leaves a batch unsynced, in the log and in its twin.
func (m *marked) interrupt(payload string) {
	m.logs.FailSyncs = true
	if m.marker.Append(m.log, []byte(payload), []byte(payload), true) == nil {
		m.t.Fatal("a failed sync was not reported")
	}
}

func (m *marked) clone() *marked {
	return &marked{t: m.t, logs: m.logs.Clone(), marks: m.marks.Clone()}
}

// lose damages the batches that have these payloads.
func (m *marked) lose(payloads ...string) {
	for _, name := range must.Get(m.logs.List()) {
		for _, p := range payloads {
			if at := bytes.Index(must.Get(m.logs.ReadFile(name)), []byte(p)); at >= 0 {
				m.logs.Corrupt(name, at)
			}
		}
	}
}

func numbered(count int) (payloads []string) {
	for i := range count {
		payloads = append(payloads, fmt.Sprintf("batch-%02d", i))
	}
	return payloads
}

// cuts keep the start or the end of a write, up to all of it.
func cuts() (all []func(size int) (from, to int)) {
	for cut := 0; cut <= slotSize; cut += 7 {
		all = append(all,
			func(size int) (int, int) { return 0, min(cut, size) },
			func(size int) (int, int) { return min(cut, size), size })
	}
	return all
}

// The counts put the interrupted batch in each slot, and at each place of a segment.
func TestNoLossOfPowerPassesForALostEnd(t *testing.T) {
	for count := 1; count < 9; count++ {
		confirmed := numbered(count)
		before := newMarked(t, confirmed...)
		before.interrupt("torn")
		restored := 0
		for _, ofLog := range cuts() {
			for _, ofTwin := range cuts() {
				m := before.clone()
				m.logs.Tear(ofLog)
				m.marks.Tear(ofTwin)
				_, plain := open(t, m.logs.Clone())
				if m.start() || !slices.Equal(m.read, confirmed) && !slices.Equal(m.read, append(confirmed, "torn")) {
					t.Fatalf("after %d batches the log has lost its end, or has %q", count, m.read)
				}
				restored += len(m.read) - len(plain)
				// What a start has read may be acknowledged, so it must last without the twin.
				m.logs.Tear(func(int) (int, int) { return 0, 0 })
				if _, again := open(t, m.logs); !slices.Equal(again, m.read) {
					t.Fatalf("one start read %q, and the next %q", m.read, again)
				}
			}
		}
		if restored == 0 {
			t.Errorf("after %d batches no twin was used", count)
		}
	}
}

func TestALostEndIsRestoredOrReported(t *testing.T) {
	large := strings.Repeat("large", slotSize)
	for _, payloads := range [][]string{
		numbered(1), numbered(2), numbered(3), numbered(7), append(numbered(3), large), {"first", large, "last"},
	} {
		for lost := 1; lost <= len(payloads); lost++ {
			// The power may also go during the next batch, whose twin must spare the last one.
			for _, ofTwin := range append(cuts(), nil) {
				m := newMarked(t, payloads...)
				if ofTwin != nil {
					m.interrupt("torn")
				}
				m.logs.Tear(func(int) (int, int) { return 0, 0 })
				m.marks.Tear(func(size int) (int, int) { return ofTwin(size) })
				m.lose(payloads[len(payloads)-lost:]...)
				if !m.start() && !slices.Equal(m.read, payloads) {
					t.Fatalf("with %d of %.9q lost, the log has %.9q and passes for whole", lost, payloads, m.read)
				}
			}
		}
	}
}

func TestATwinRestoresAConfirmedBatchAndItsSummary(t *testing.T) {
	payloads := numbered(3)
	m := newMarked(t, payloads...)
	m.lose(payloads[2])
	lost := m.start()
	if _, summary, _ := m.marker.Last(); lost || !slices.Equal(m.read, payloads) || string(summary) != payloads[2] {
		t.Errorf("the log has %q, and the summary is %q", m.read, summary)
	}
}

func TestATwinCompletesNoOtherHistory(t *testing.T) {
	one := newMarked(t, numbered(2)...)
	other := one.clone()
	one.start()
	other.start()
	one.append("third", "fourth")
	other.append("another third")
	if other.marks = one.marks; !other.start() {
		t.Errorf("the log passes for whole with %q", other.read)
	}
}

func TestATwinWaitsUntilTheBatchBeforeItCanBeReadAgain(t *testing.T) {
	payloads := numbered(3)
	m := newMarked(t, payloads[:2]...)
	m.interrupt(payloads[2])
	m.logs.Tear(func(int) (int, int) { return 0, 0 })
	m.lose(payloads[1])
	if !m.start() {
		t.Fatal("the loss went unseen")
	}
	m.log.SkipPast(3)
	for range 3 {
		must.Do(t, m.marker.Append(m.log, []byte("while short"), nil, false))
	}
	damaged := []byte(payloads[1])
	damaged[0] ^= 0xff
	m.lose(string(damaged)) // That inverts the byte again.
	if m.start() || !slices.Equal(m.read[:3], payloads) {
		t.Errorf("the log has %q", m.read)
	}
}

func TestAFinalSummaryHoldsOnlyUntilTheNextRunsFirstBatch(t *testing.T) {
	m := newMarked(t, numbered(3)...)
	must.Do(t, m.marker.Summarize(m.log, []byte("final")))
	for _, want := range []string{"final", "next"} {
		m.start()
		if _, summary, _ := m.marker.Last(); string(summary) != want {
			t.Errorf("the summary is %q, want %q", summary, want)
		}
		m.append("next")
	}
}

// Release 0.7.0 reads only the mark's number, and refuses every batch but a plain one.
func TestAProgramThatKnowsNoTwinsMissesNoLostEnd(t *testing.T) {
	m := newMarked(t)
	var formats []byte
	for _, allowed := range []bool{false, false, true, true, true, false, true, true} {
		must.Do(t, m.marker.Append(m.log, []byte("x"), nil, allowed))
		if format := m.log.buffer[formatAt]; (format == twinFormat) != allowed {
			t.Fatalf("with twins allowed (%t), a batch has format %d", allowed, format)
		}
		formats = append(formats, m.log.buffer[formatAt])
		marked := order.Uint64(must.Get(m.marks.ReadFile(MarkFile)))
		for kept := range len(formats) {
			if !slices.Contains(formats[:kept], twinFormat) && uint64(kept) >= marked {
				t.Errorf("it takes %d of %d batches for the whole log", kept, len(formats))
			}
		}
	}
}

func TestATwinRestoresABatchOnARealDisk(t *testing.T) {
	logs, marks := must.Get(disk.MakeDir(t.TempDir())), must.Get(disk.MakeDir(t.TempDir()))
	earlier := order.AppendUint64(make([]byte, 8), ^uint64(0)) // As release 0.7.0 left it, shorter than a block.
	must.Do(t, os.WriteFile(filepath.Join(string(marks), MarkFile), earlier, 0o600))
	var read []string
	start := func() (*Marker, *Log) {
		marker := must.Get(OpenMarker(marks, 64<<10))
		log := must.Get(marker.OpenLog(logs, 1<<20, rand.Uint64, func(b Batch) error {
			read = append(read, string(b.Payload))
			return nil
		}))
		t.Cleanup(func() { must.Do(t, errors.Join(log.Close(), marker.Close())) })
		return marker, log
	}
	marker, log := start()
	payloads := []string{"first", "second", strings.Repeat("third", 10_000)}
	for _, p := range payloads {
		must.Do(t, marker.Append(log, []byte(p), nil, true))
	}
	must.Do(t, log.file.Write(make([]byte, logs.BlockSize()), log.offset-int64(logs.BlockSize())))
	if _, plain := open(t, logs); len(plain) != 2 {
		t.Fatalf("the damage left %d batches", len(plain))
	}
	if start(); !slices.Equal(read, payloads) {
		t.Errorf("the log has %.9q", read)
	}
}

func TestABatchFailsIfItsMarkOrTwinCannotBeSynced(t *testing.T) {
	for before := range 3 {
		m := newMarked(t, numbered(before)...)
		m.marks.FailSyncs = true
		if err := m.marker.Append(m.log, []byte("x"), nil, true); !errors.Is(err, disk.ErrSync) {
			t.Errorf("batch %d got %v", before+1, err)
		}
	}
}

package wal

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/disk"
)

const segmentSize = 256

// open marks a gap in what it read with "!".
func open(t *testing.T, fs disk.FS) (log *Log, read []string) {
	t.Helper()
	log, err := Open(fs, segmentSize, rand.Uint64, func(b Batch) error {
		if b.AfterGap {
			read = append(read, "!")
		}
		read = append(read, string(b.Payload))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return log, read
}

func write(t *testing.T, log *Log, payloads ...string) (last Segment) {
	t.Helper()
	for _, p := range payloads {
		var err error
		if last, err = log.Append([]byte(p)); err != nil {
			t.Fatal(err)
		}
	}
	return last
}

// churn leaves a log that writes over old segments.
func churn(t *testing.T, log *Log) {
	for i := range 200 {
		log.Trim(write(t, log, fmt.Sprint("old-", i)))
		doChores(t, log)
	}
}

func doChores(t *testing.T, log *Log) {
	for chore := log.Chore(); chore != nil; chore = log.Chore() {
		if err := chore(); err != nil {
			t.Fatal(err)
		}
		log.ChoreDone()
	}
}

func TestAnAppendGrowsOnlyTheFirstSegment(t *testing.T) {
	log, _ := open(t, disk.NewMemory())
	for range 100 {
		boundary, before := log.AtBoundary(), log.size
		if boundary && log.next != nil {
			before = log.next.size
		}
		if segment := write(t, log, "1234567"); segment > 1 && log.size != before {
			t.Fatalf("segment %d grew from %d to %d bytes", segment, before, log.size)
		}
		doChores(t, log)
	}
}

func TestAnUnsyncedBatchIsMadeDurableBehindAPreparedSegment(t *testing.T) {
	fs := disk.NewMemory()
	log, _ := open(t, fs)
	write(t, log, strings.Repeat("x", segmentSize/2))
	doChores(t, log)
	tears(t, fs, log, "unsynced")
	fs.FailSyncs = false
	_, before := open(t, fs)
	fs.Tear(func(int) (int, int) { return 0, 0 })
	if _, after := open(t, fs); log.next == nil || len(before) != 2 || !slices.Equal(before, after) {
		t.Fatalf("read %.20q, and then %.20q", before, after)
	}
}

func TestAppendsGoOnWhileAChoreIsUnderWay(t *testing.T) {
	fs := disk.NewMemory()
	log, _ := open(t, fs)
	long := strings.Repeat("x", segmentSize)
	write(t, log, long)
	chore := log.Chore()
	if segment := write(t, log, "during"); segment != 1 || chore() != nil {
		t.Fatalf("it went to segment %d", segment)
	}
	log.ChoreDone()
	segment := write(t, log, "after")
	if _, read := open(t, fs); segment != 2 || !slices.Equal(read, []string{long, "during", "after"}) {
		t.Fatalf("segment %d, and read %.20q", segment, read)
	}
}

// tears returns each way to keep a start or an end of a write that is never synced.
func tears(t *testing.T, fs *disk.Memory, log *Log, payload string) (torn []*disk.Memory) {
	fs.FailSyncs = true
	if _, err := log.Append([]byte(payload)); err == nil {
		t.Fatal("a failed sync was not reported")
	}
	for cut := range headerSize + len(payload) + fs.BlockSize() {
		start, end := fs.Clone(), fs.Clone()
		start.Tear(func(size int) (int, int) { return 0, min(cut, size) })
		end.Tear(func(size int) (int, int) { return cut, size })
		torn = append(torn, start, end)
	}
	return torn
}

func TestATornTailAtEveryByteAndASecondCrash(t *testing.T) {
	for _, recycled := range []bool{false, true} {
		fs := disk.NewMemory()
		log, _ := open(t, fs)
		if recycled {
			churn(t, log)
		}
		write(t, log, "confirmed")
		for _, fs := range tears(t, fs, log, "torn-1") {
			log, first := open(t, fs)
			write(t, log, "fence", "acceptance")
			for _, fs := range tears(t, fs, log, "torn-2") {
				_, second := open(t, fs)
				want := slices.Concat(first, []string{"fence", "acceptance"})
				if !slices.Contains(first, "confirmed") || slices.Contains(second, "!") ||
					!slices.Equal(second, want) && !slices.Equal(second, append(want, "torn-2")) {
					t.Fatalf("read %q, and then %q", first, second)
				}
			}
		}
	}
}

func TestWhatARestartReadSurvivesALossOfPower(t *testing.T) {
	fs := disk.NewMemory()
	log, _ := open(t, fs)
	tears(t, fs, log, "unsynced")
	fs.FailSyncs = false
	_, before := open(t, fs)
	fs.Tear(func(int) (int, int) { return 0, 0 })
	if _, after := open(t, fs); len(before) != 1 || !slices.Equal(before, after) {
		t.Fatalf("read %q, and then %q", before, after)
	}
}

func TestDamageAtEveryByteIsAGap(t *testing.T) {
	fs := disk.NewMemory()
	log, _ := open(t, fs)
	write(t, log, "one", "two", "three")
	names, _ := fs.List()
	for at := range headerSize + len("two") {
		rotten := fs.Clone()
		rotten.Corrupt(names[0], 2*fs.BlockSize()+at)
		if _, read := open(t, rotten); !slices.Equal(read, []string{"one", "!", "three"}) {
			t.Fatalf("byte %d: read %q", at, read)
		}
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	batch := appendBatch(nil, 7, 1, twinFormat, []byte("payload"))
	batch[formatAt]++
	order.PutUint32(batch[checksumAt:], crc32.Checksum(batch[lengthAt:], castagnoli))
	if err := scan(batch, 7, nil); err == nil || !strings.Contains(err.Error(), "format 3") {
		t.Fatal(err)
	}
}

func TestSegmentsAreReusedOnARealDisk(t *testing.T) {
	dir, err := disk.MakeDir(t.TempDir() + "/a/b")
	if err != nil {
		t.Fatal(err)
	}
	log, _ := open(t, dir)
	churn(t, log)
	large := strings.Repeat("x", 3<<20)
	write(t, log, large, "last")
	names, _ := dir.List()
	_, read := open(t, dir)
	if len(names) > 3 || slices.Contains(read, "!") ||
		!slices.Equal(read[len(read)-3:], []string{"old-199", large, "last"}) {
		t.Fatalf("%d files hold %.20q", len(names), read)
	}
}

// FuzzScan puts any bytes around a batch. The batch must be found, and nothing may panic.
func FuzzScan(f *testing.F) {
	const salt = 0x0102030405060708
	valid := appendBatch(nil, salt, 1, plainFormat, []byte("payload"))
	f.Add([]byte{}, []byte("payload"), []byte{})
	f.Add(valid[:headerSize], valid, valid[:headerSize-1])
	f.Add(append(valid[:lengthAt:lengthAt], 0xff, 0xff, 0xff, 0xff), []byte{}, valid)
	f.Fuzz(func(t *testing.T, before, payload, after []byte) {
		found := false
		err := scan(slices.Concat(before, appendBatch(nil, salt, 2, plainFormat, payload), after), salt,
			func(sequence uint64, read []byte) error {
				found = found || sequence == 2 && bytes.Equal(read, payload)
				return nil
			})
		if err == nil && !found {
			t.Fatal("an intact batch was missed")
		}
	})
}

// BenchmarkAppend syncs 4 KiB batches to new segments, and to reused ones.
func BenchmarkAppend(b *testing.B) {
	for _, reuse := range []bool{false, true} {
		b.Run(fmt.Sprint("reuse=", reuse), func(b *testing.B) {
			log, err := Open(disk.Dir(b.TempDir()), 4<<20, rand.Uint64, nil)
			payload := make([]byte, 4000)
			for segment := Segment(0); b.Loop() && err == nil; {
				if segment, err = log.Append(payload); err == nil && reuse {
					log.Trim(segment)
				}
			}
			if err != nil || log.Close() != nil {
				b.Fatal(err)
			}
		})
	}
}

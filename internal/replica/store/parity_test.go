package store_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

const page = 4 << 10

// youngStore has one blob file of over two stripes.
func youngStore(t *testing.T) (disk *vfs.MemFS, blob string, pairs map[string]string) {
	disk, pairs = vfs.NewMem(), map[string]string{}
	for n := range 20 {
		value := make([]byte, 30_001)
		rand.Read(value)
		pairs[fmt.Sprintf("%c%03d", store.Young, n)] = string(value)
	}
	create(t, onDisk(t, disk, "/stores"), "s", pairs)
	blobs := filesEndingIn(disk, ".blob")
	if len(blobs) != 1 {
		t.Fatalf("the blob files are %q", blobs)
	}
	return disk, blobs[0], pairs
}

func filesEndingIn(disk vfs.FS, suffix string) (paths []string) {
	for _, name := range must.Get(disk.List("/stores/s")) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, disk.PathJoin("/stores/s", name))
		}
	}
	slices.Sort(paths)
	return paths
}

func TestAPageOfDamageAnywhereInABlobFileIsUndone(t *testing.T) {
	t.Parallel()
	disk, blob, pairs := youngStore(t)
	intact := readFile(t, disk, blob)
	for end := len(intact); end > 0; end -= 2*page + 777 {
		damaged := slices.Clone(intact)
		clear(damaged[max(end-page, 0):end])
		writeFile(t, disk, blob, damaged)
		if got, err := read(onDisk(t, disk, "/stores"), "s"); err != nil || !maps.Equal(got, pairs) {
			t.Fatalf("with damage up to byte %d of %d, a read gave %d pairs and %v", end, len(intact), len(got), err)
		}
	}
}

// badSector fails each read that touches one page of a blob file.
type badSector struct {
	vfs.FS
	page int64
}

type badSectorFile struct {
	vfs.File
	page int64
}

func (b badSector) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, ".blob") {
		file = badSectorFile{file, b.page}
	}
	return file, err
}

func (b badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < (b.page+1)*page && offset+int64(len(p)) > b.page*page {
		return 0, syscall.EIO
	}
	return b.File.ReadAt(p, offset)
}

func TestABadSectorInABlobFileIsReadAround(t *testing.T) {
	t.Parallel()
	disk, blob, pairs := youngStore(t)
	for _, bad := range []int64{0, 63, 64, int64(len(readFile(t, disk, blob))-1) / page} {
		expect(t, onDisk(t, badSector{disk, bad}, "/stores"), "s", pairs)
	}
}

func TestDamageBeyondTheParityIsAReadError(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(blob, parity []byte) []byte{
		"two pages of a lane":      func(blob, parity []byte) []byte { blob[2*page] ^= 2; return parity },
		"the parity too":           func(_, parity []byte) []byte { parity[1000] ^= 2; return parity },
		"a parity that ends early": func(_, parity []byte) []byte { return parity[:page] },
		"another file's parity":    func(_, parity []byte) []byte { parity[0]++; return parity },
	} {
		disk, path, _ := youngStore(t)
		parity, blob := filesEndingIn(disk, ".parity")[0], readFile(t, disk, path)
		blob[100] ^= 1
		writeFile(t, disk, parity, harm(blob, readFile(t, disk, parity)))
		writeFile(t, disk, path, blob)
		if got, err := read(onDisk(t, disk, "/stores"), "s"); !isReadError(err) {
			t.Errorf("%s: a read gave %d pairs and %v", name, len(got), err)
		}
	}
}

// A store of release 0.7.0 has no parity at all.
func TestASoundBlobFileIsReadWithoutItsParity(t *testing.T) {
	t.Parallel()
	disk, _, pairs := youngStore(t)
	expect(t, onDisk(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".parity") {
			t.Errorf("%s is used", op.Path)
		}
		return nil
	})), "/stores"), "s", pairs)
}

// The partitions of a log share their blob files, so one's filing has the others' young rows rewritten.
func TestARewriteUndoesDecayAndLeavesNoStrayParity(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	v := onDisk(t, disk, "/stores")
	db := opened(t, v, "s")
	kept := fillWithChunks(t, db)
	must.Do(t, db.Close())
	flipBlobs(t, disk)
	writeFile(t, disk, "/stores/s/999999.parity", nil)
	db = opened(t, v, "s")
	must.Do(t, errors.Join(deleteUntilSmall(db, disk, deleteMost), db.Close()))
	blobs, parities := fmt.Sprint(filesEndingIn(disk, ".blob")), fmt.Sprint(filesEndingIn(disk, ".parity"))
	if strings.ReplaceAll(blobs, ".blob", ".parity") != parities {
		t.Errorf("the store has %s and %s", blobs, parities)
	}
	expect(t, v, "s", kept)
}

// BenchmarkBlobFile commits 32 MiB of young rows, and reads them back as a start does.
func BenchmarkBlobFile(b *testing.B) {
	const values, valueBytes = 1024, 32 << 10
	content := make([]byte, values*valueBytes)
	rand.Read(content)
	var written, scanned time.Duration
	for b.Loop() {
		db := must.Get(must.Get(store.OpenVolume(b.TempDir(), store.Options{})).Open("s"))
		before := processorTime(b)
		must.Do(b, db.Commit(func(w store.Writer) {
			for n := range values {
				w.Set(fmt.Appendf(nil, "%c%04d", store.Young, n), content[n*valueBytes:][:valueBytes])
			}
		}))
		between := processorTime(b)
		db.Scan(nil, nil, func(_, _ []byte) bool { return true })
		written, scanned = written+between-before, scanned+processorTime(b)-between
		must.Do(b, db.Close())
	}
	b.ReportMetric(float64(written.Microseconds())/32/float64(b.N), "write-cpu-µs/MiB")
	b.ReportMetric(float64(scanned.Microseconds())/32/float64(b.N), "read-cpu-µs/MiB")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must.Do(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

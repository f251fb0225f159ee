package store_test

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rootfence/rootfence/test/must"
)

// Any other error would stop the node, where it should repair itself from its peers.
func TestAnyFileLostCutOrFlippedIsAReadErrorOrHarmless(t *testing.T) {
	const dir = "/stores/s"
	t.Parallel()
	whole := vfs.NewCrashableMem()
	create(t, onDisk(t, whole, "/stores"), "s", version(1))
	names, err := whole.List(dir)
	must.Do(t, err)
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := whole.PathJoin(dir, name)
			try := func(harm string, at int, damaged []byte) {
				disk := vfs.NewMem()
				_, err := vfs.Clone(whole, disk, dir, dir)
				must.Do(t, errors.Join(err, disk.Remove(path)))
				if damaged != nil {
					writeFile(t, disk, path, damaged)
				}
				// A manifest that ends early gives the commit before, as after a loss of power.
				got, err := read(onDisk(t, disk, "/stores"), "s")
				if !isReadError(err) && (err != nil || len(got) > 0 && !maps.Equal(got, version(1))) {
					t.Errorf("%s at byte %d: read %.1q with the error %v", harm, at, got, err)
				}
			}
			try("removed", 0, nil)
			intact := readFile(t, whole, path)
			for at := range intact {
				if strings.HasSuffix(name, ".parity") && at%97 != 0 {
					continue // It is long, and no read opens it while its blob file is sound.
				}
				flipped := slices.Clone(intact)
				flipped[at] ^= 1
				try("flipped", at, flipped)
				try("cut", at, slices.Clone(intact[:at]))
			}
		})
	}
}

// By the errno, a replica knows that its store may be read later, and that old disks must not stand in for it.
func TestAnErrorOfTheSystemIsKeptWhicheverReadMeetsIt(t *testing.T) {
	const dir = "/stores/s"
	t.Parallel()
	whole := vfs.NewMem()
	create(t, onDisk(t, whole, "/stores"), "s", version(1))
	for _, name := range must.Get(whole.List(dir)) {
		for _, lasts := range []bool{false, true} {
			for first := int64(1); ; first++ {
				var reads atomic.Int64
				disk := vfs.NewMem()
				must.Get(vfs.Clone(whole, disk, dir, dir))
				got, err := read(onDisk(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind.ReadOrWrite() == errorfs.OpIsRead && disk.PathBase(op.Path) == name {
						if n := reads.Add(1); n == first || lasts && n > first {
							return syscall.EIO
						}
					}
					return nil
				})), "/stores"), "s")
				if !errors.Is(err, syscall.EIO) && (err != nil || !maps.Equal(got, version(1))) {
					t.Errorf("%s, read %d, lasting %t: got %.1q and %v", name, first, lasts, got, err)
				}
				if reads.Load() < first {
					break
				}
			}
		}
	}
}

func readFile(t *testing.T, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	must.Do(t, err)
	content, err := io.ReadAll(file)
	must.Do(t, errors.Join(err, file.Close()))
	return content
}

func writeFile(t *testing.T, disk vfs.FS, path string, content []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	must.Do(t, err)
	_, err = file.Write(content)
	must.Do(t, errors.Join(err, file.Close()))
}

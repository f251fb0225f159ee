package disk

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/test/must"
)

func openTwo(t *testing.T) (dir Dir, files [2]*realFile) {
	dir = Dir(t.TempDir())
	for i, name := range []string{"first", "second"} {
		file, _, err := dir.Open(name)
		must.Do(t, err)
		files[i] = file.(*realFile)
		t.Cleanup(func() { _ = file.Close() })
	}
	return dir, files
}

func TestBothWritesArriveInEitherWay(t *testing.T) {
	for name, c := range map[string]struct {
		size  int
		queue *queue
	}{"at once": {blockSize, nil}, "too large": {2 * stagingSize, nil}, "with no queue": {blockSize, &queue{}}} {
		dir, files := openTwo(t)
		files[0].queue = c.queue
		small, other := bytes.Repeat([]byte{1}, 2*blockSize), bytes.Repeat([]byte{2}, c.size)
		must.Do(t, WriteBoth(Write{files[0], small, 0}, Write{files[1], other, blockSize}))
		if !bytes.Equal(must.Get(dir.ReadFile("first")), small) ||
			!bytes.Equal(must.Get(dir.ReadFile("second")), append(make([]byte, blockSize), other...)) {
			t.Errorf("%s: the files have other content", name)
		}
	}
}

// Linux refuses a file that is open for reading as it takes the write, and a full device only as it ends it.
func TestTheFailureOfEitherWriteIsReported(t *testing.T) {
	for want, flag := range map[syscall.Errno]int{syscall.EBADF: os.O_RDONLY, syscall.ENOSPC: os.O_WRONLY} {
		for bad := range 2 {
			_, files := openTwo(t)
			data := make([]byte, blockSize)
			write := func() error { return WriteBoth(Write{files[0], data, 0}, Write{files[1], data, 0}) }
			must.Do(t, errors.Join(write(), files[bad].file.Close()))
			files[bad].file = must.Get(os.OpenFile("/dev/full", flag, 0))
			if err := write(); !errors.Is(err, want) {
				t.Errorf("with write %d failing, the error is %v, want %v", bad, err, want)
			}
		}
	}
}

// A pipe stands for FUSE here. Both end a synced write without a sync, and a pipe fails in the plain way.
func TestAFileSystemThatMayNotSyncAWriteGetsThePlainWay(t *testing.T) {
	for other := range 2 {
		_, files := openTwo(t)
		reader, writer, err := os.Pipe()
		must.Do(t, err)
		pipe, data := must.Get(newRealFile(writer)), make([]byte, blockSize)
		files[other] = pipe
		if err := WriteBoth(Write{files[0], data, 0}, Write{files[1], data, 0}); !errors.Is(err, syscall.ESPIPE) {
			t.Errorf("with a pipe as file %d, the error is %v", other, err)
		}
		must.Do(t, errors.Join(pipe.Close(), reader.Close()))
	}
}

// The limit on a file's size cuts a write short, as a disk does that fills up.
func TestAShortWriteReportsItsCause(t *testing.T) {
	_, files := openTwo(t)
	var usual unix.Rlimit
	must.Do(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	const limit = 1 << 30
	data := make([]byte, 2*blockSize)
	must.Do(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: usual.Max}))
	err := WriteBoth(Write{files[0], data, 0}, Write{files[1], data, limit - blockSize})
	must.Do(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &usual))
	if !errors.Is(err, syscall.EFBIG) {
		t.Errorf("the error is %v", err)
	}
}

func TestAKernelThatOffersAQueueGetsBothWritesAtOnce(t *testing.T) {
	if _, err := os.Stat("/proc/sys/fs/aio-nr"); err != nil {
		t.Skip("the kernel has no asynchronous I/O")
	}
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skip("the system refuses asynchronous I/O:", errno)
	}
	(&queue{context: context}).close()
	t.Setenv("TMPDIR", "/dev/shm") // The usual directory may be on any kind of file system.
	_, files := openTwo(t)
	data := make([]byte, blockSize)
	if done, err := writeAtOnce([2]Write{{files[0], data, 0}, {files[1], data, 0}}); !done || err != nil {
		t.Errorf("it gave %t and %v", done, err)
	}
}

// The null device takes writes, and cannot be synced.
func TestAFailedSyncIsReported(t *testing.T) {
	_, files := openTwo(t)
	must.Do(t, files[0].file.Close())
	files[0].file = must.Get(os.OpenFile(os.DevNull, os.O_WRONLY, 0))
	if err := files[0].Sync(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("the sync got %v", err)
	}
}

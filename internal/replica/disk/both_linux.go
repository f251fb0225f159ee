package disk

import (
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queue gives the kernel two synced writes in one call of its asynchronous I/O. Two threads, and every way that
// blocks in several calls, were slower. The price is that a killed process keeps its connections open for about
// 75 ms more. See journal/one-wait-for-each-commit.md.
type queue struct {
	// context is 0 if the system has refused one.
	context  uintptr
	requests [2]request
	list     [2]*request
	events   [2]event
}

// request and event are the kernel's iocb and io_event, on a little-endian machine.
type request struct {
	index                uint64
	_, flags             uint32
	operation, _         uint16
	file                 uint32
	buffer, size, offset uint64
	_                    [2]uint64
}

type event struct{ index, _, result, _ int64 }

const positionedWrite = 1

// takesSyncedWrites knows only a few file systems. FUSE, for one, ends such a write and asks its server for no sync.
func takesSyncedWrites(f *os.File) bool {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil {
		return false
	}
	switch uint32(stat.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC,
		unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// newQueue tries an empty write with a flag that does not exist. A system that takes it ignores the flags,
// and would not sync.
func newQueue(f *realFile) *queue {
	q := &queue{}
	q.list = [2]*request{&q.requests[0], &q.requests[1]}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return q
	}
	q.requests[0] = request{flags: 1 << 31, operation: positionedWrite, file: uint32(f.file.Fd())}
	if _, errno := q.submit(1); errno != unix.EOPNOTSUPP {
		q.close()
	}
	return q
}

func (q *queue) submit(count uintptr) (begun uintptr, errno unix.Errno) {
	begun, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, q.context, count, uintptr(unsafe.Pointer(&q.list)))
	return begun, errno
}

func (q *queue) close() {
	if q != nil && q.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
		q.context = 0
	}
}

// writeAtOnce reports whether it has made both writes durable. If not, and there is no error, none is under way.
func writeAtOnce(writes [2]Write) (done bool, _ error) {
	var files [2]*realFile
	for i, w := range writes {
		files[i], _ = w.File.(*realFile)
		if files[i] == nil || !files[i].takesSyncedWrites || len(w.Data) > stagingSize {
			return false, nil
		}
	}
	if files[0].queue == nil {
		files[0].queue = newQueue(files[0])
	}
	q := files[0].queue
	if q.context == 0 {
		return false, nil
	}
	for i, f := range files {
		q.requests[i] = request{
			index: uint64(i), flags: unix.RWF_DSYNC, operation: positionedWrite, file: uint32(f.file.Fd()),
			buffer: uint64(uintptr(unsafe.Pointer(&f.staging[0]))), size: uint64(copy(f.staging, writes[i].Data)),
			offset: uint64(writes[i].Offset),
		}
	}
	begun, errno := q.submit(2)
	if errno != 0 {
		return false, nil //nolint:nilerr // The plain way meets any lasting error again.
	}
	whole, failed, err := q.await(begun)
	if err != nil {
		return false, &fs.PathError{Op: "write and sync", Path: files[failed].file.Name(), Err: err}
	}
	// No sync has failed, so the plain way may repeat a short write. It then meets the cause, such as a full disk.
	return whole == 2, nil
}

// await waits for the writes that have begun, and counts the whole ones. With an error, it says which has failed.
func (q *queue) await(left uintptr) (whole int, failed int64, err error) {
	for left > 0 {
		n, _, errno := unix.Syscall6(
			unix.SYS_IO_GETEVENTS, q.context, left, left, uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			q.close() // That waits for the writes, whose buffers must outlast them.
			return 0, 0, errno
		}
		for _, e := range q.events[:n] {
			if e.result < 0 {
				failed, err = e.index, unix.Errno(-e.result)
			} else if uint64(e.result) == q.requests[e.index].size {
				whole++
			}
		}
		left -= n
	}
	return whole, failed, err
}

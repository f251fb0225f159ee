package filelock

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestALockEndsThoughAChildHasACopyOfItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	file := must.Get(os.Open(dir))
	lock := must.Get(Take(file))
	defer syscall.Close(must.Get(syscall.Dup(int(file.Fd()))))
	if _, err := Take(must.Get(os.Open(dir))); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Fatalf("a second lock got %v", err)
	}
	must.Do(t, lock.Close())
	second, err := Take(must.Get(os.Open(dir)))
	must.Do(t, err)
	must.Do(t, second.Close())
}

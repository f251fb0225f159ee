package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/openfiles"
	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// sharedMemory and sharedDisk bound what all of the large bodies take together, in bytes.
	sharedMemory = 64 << 20
	sharedDisk   = 16 << 30
	// minFreeDisk is left alone besides a Body's Reserve, since the node's log may be on the same disk.
	minFreeDisk = 1 << 30
)

// Room is one process's memory and disk for large bodies.
type Room struct {
	Memory, Disk Budget
	// FreeDisk returns how many bytes are free where the files are made.
	FreeDisk func() int64
	// Files counts the bodies that are on disk.
	Files *openfiles.Account
	// fileShares divides those among roots.
	fileShares Budget
	log        *slog.Logger
	logging    rate.Sometimes
}

// NewRoom returns a room with the usual limits. It logs a Problem at once, since small bodies would hide that.
func NewRoom(log *slog.Logger) *Room {
	r := &Room{
		Memory: Budget{Limit: sharedMemory}, Disk: Budget{Limit: sharedDisk},
		Files: openfiles.ForCalls().NewAccount(), log: log, logging: rate.Sometimes{Interval: time.Second},
		FreeDisk: func() int64 { return freeBytes(os.TempDir()) },
	}
	r.fileShares.Limit = int64(r.Files.Most())
	if err := r.Problem(); err != nil {
		log.Error(err.Error())
	}
	return r
}

// Problem returns ErrNoDirectory with its cause, or nil. A full disk is none, since that may pass by itself.
func (r *Room) Problem() error {
	file, err := namelessFile()
	if file != nil {
		file.Close()
	}
	if err == nil || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EMFILE) {
		return nil
	}
	return fmt.Errorf("%w (%w)", ErrNoDirectory, err)
}

// refuse logs why a body gets no disk, and returns the error for its writer.
func (r *Room) refuse(message string, cause error) error {
	shown := ErrNoRoom
	if problem := r.Problem(); problem != nil {
		shown, message, cause = ErrNoDirectory, problem.Error(), nil
	}
	r.logging.Do(func() { r.log.Warn(message, "dir", os.TempDir(), "err", cause) })
	return shown
}

func (r *Room) takeFile(root ident.Slot) bool {
	if !r.fileShares.Take(root, 1) {
		return false
	}
	if !r.Files.Take() {
		r.fileShares.GiveBack(root, 1)
		return false
	}
	return true
}

func (r *Room) giveBackFile(root ident.Slot) {
	r.Files.GiveBack()
	r.fileShares.GiveBack(root, 1)
}

// NewBody returns an empty body that takes from the root's share.
func (r *Room) NewBody(root ident.Slot) *Body {
	body := new(Body)
	r.Place(body, root)
	return body
}

// Place makes of a zero Body what NewBody would return.
func (r *Room) Place(body *Body, root ident.Slot) {
	body.room, body.memoryRoot, body.diskRoot = r, root, root
}

// Budget counts bytes. Roots divide it by share.Fits, and none may have more than a quarter.
type Budget struct {
	Limit int64

	mu     sync.Mutex
	used   int64
	byRoot map[ident.Slot]int64
}

// Used returns how many bytes all roots have.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Take reports whether the root has been given the bytes.
func (b *Budget) Take(root ident.Slot, bytes int64) bool {
	if bytes == 0 {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if own := b.byRoot[root]; own+bytes > b.Limit/4 || !share.Fits(int(bytes), int(own), int(b.used), int(b.Limit)) {
		return false
	}
	if b.byRoot == nil {
		b.byRoot = map[ident.Slot]int64{}
	}
	b.used += bytes
	b.byRoot[root] += bytes
	return true
}

// GiveBack returns what Take gave.
func (b *Budget) GiveBack(root ident.Slot, bytes int64) {
	if bytes == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= bytes
	b.byRoot[root] -= bytes
	if b.byRoot[root] == 0 {
		delete(b.byRoot, root)
	}
}

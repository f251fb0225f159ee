package toolserver

import (
	"context"
	"errors"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// A call is in doubt if it has ended with its permit open: the tool may work on, and start a helper later.
// A declaration or a person ends that permit once the tool has finished, which says nothing of its helpers.
// So the call gets a hold although there is no helper yet, and that lasts until the call's permit has ended.

func (r Request) isInDoubt(reply Reply, err error) bool {
	return errors.Is(err, ErrNoAnswer) || err == nil && r.StaysOpen(reply)
}

// mayEnd needs the table's lock.
func (h *hold) mayEnd() bool { return len(h.doubts) == 0 || h.refused }

// outlastDoubt lets the hold end once the attempt's permit has. If a person settles the hold before that,
// another takes its place. A root that can get none loses its own process.
func (t *rootProcesses) outlastDoubt(p *rootProcess, h *hold, carrier ident.Carrier, token, attempt string) {
	for {
		t.mu.Lock()
		own := h.attempt
		t.mu.Unlock()
		isOpen, ok := t.server.sink.ListOpen(p.life)
		if !ok {
			return
		}
		doubt := ""
		if isOpen(attempt) {
			doubt = attempt
		}
		if own != "" && !isOpen(own) {
			t.holdFor(p, carrier, token, context.Background, doubt)
		} else if doubt != "" {
			continue
		}
		t.mu.Lock()
		delete(h.doubts, attempt)
		t.mu.Unlock()
		return
	}
}

// waitsFor reports whether a decided hold will outlast the attempt.
func (t *rootProcesses) waitsFor(h *hold, attempt string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return h.doubts[attempt] && !h.refused
}

func (t *rootProcesses) setRefused(h *hold, refused bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.refused = refused
}

func (t *rootProcesses) sawHelpers(h *hold) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return h.sawHelpers
}

// endsWithoutHelpers waits until a hold is over, or a helper comes. A suspension thus kills no process for a doubt.
func (t *rootProcesses) endsWithoutHelpers(p *rootProcess, h *hold) bool {
	for !t.sawHelpers(h) {
		select {
		case <-h.over:
			return true
		case <-p.life.Done():
			return false
		case <-time.After(rootCheckInterval):
		}
	}
	return false
}

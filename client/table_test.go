package client

import (
	"sync"
	"testing"
)

func TestArrivalsKeepEachSendersOrderAndLoseNone(t *testing.T) {
	const senders, each = 4, 5000
	var a arrivals
	var sending sync.WaitGroup
	defer sending.Wait()
	// As a batcher is, the reader is woken only by a call that finds no other waiting.
	wake := make(chan struct{}, senders*each)
	for sender := range senders {
		sending.Go(func() {
			for n := range each {
				if a.push(&call{failures: sender*each + n}) {
					wake <- struct{}{}
				}
			}
		})
	}
	var next [senders]int
	for seen := 0; seen < senders*each; {
		<-wake
		a.drain(func(c *call) {
			sender, n := c.failures/each, c.failures%each
			if n != next[sender] {
				t.Fatalf("got call %d of sender %d, want %d", n, sender, next[sender])
			}
			next[sender]++
			seen++
		})
	}
}

func TestALateAnswerDoesNotFindTheSlotsNextCall(t *testing.T) {
	var calls table
	first, second := &call{}, &call{}
	first.id = calls.add(first)
	calls.remove(first.id)
	second.id = calls.add(second)
	for id, want := range map[uint64]*call{first.id: nil, second.id: second, second.id + 1: nil, 0: nil} {
		if got := calls.find(id); got != want {
			t.Errorf("id %d finds %p, want %p", id, got, want)
		}
	}
}

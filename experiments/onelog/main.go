// Command onelog measures what the Raft library costs a trio's round, with a group for each partition
// and with one log for each leader. It has no disk, network or state machine, which cost the same in both.
//
//	go run ./experiments/onelog
//
// journal/one-round-for-each-node.md has its figures.
package main

import (
	"fmt"
	"io"
	"log"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// The storm's trio takes 450 effects in a round, each of about 100 bytes in the log.
	period, roundBytes = 3 * time.Millisecond, 450 * 100
	rounds             = 1500
)

// group is three replicas, of which the first leads.
type group struct {
	nodes   [3]*raft.RawNode
	logs    [3]*raft.MemoryStorage
	applied int
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func newGroup() *group {
	g := &group{}
	for i := range g.nodes {
		g.logs[i] = raft.NewMemoryStorage()
		must(g.logs[i].ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
		}}))
		node, err := raft.NewRawNode(&raft.Config{
			ID: uint64(i + 1), ElectionTick: 8, HeartbeatTick: 1, Storage: g.logs[i], AsyncStorageWrites: true,
			MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 1024,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		must(err)
		g.nodes[i] = node
	}
	must(g.nodes[0].Campaign())
	g.settle(true)
	return g
}

// settle delivers messages until there are none. Like the product, it drops appends that carry only a commit index.
func (g *group) settle(electing bool) {
	deliver := func(messages ...*raftpb.Message) {
		for _, m := range messages {
			if electing || m.GetType() != raftpb.MsgApp || len(m.Entries) > 0 {
				must(g.nodes[m.GetTo()-1].Step(m))
			}
		}
	}
	for more := true; more; {
		more = false
		for i, node := range g.nodes {
			if !node.HasReady() {
				continue
			}
			more = true
			for _, m := range node.Ready().Messages {
				switch m.GetType() {
				case raftpb.MsgStorageAppend:
					must(g.logs[i].Append(m.Entries))
					deliver(m.Responses...)
				case raftpb.MsgStorageApply:
					g.applied += len(m.Entries)
					deliver(m.Responses...)
				default:
					deliver(m)
				}
			}
		}
	}
}

func cpu() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure returns the CPU of a round. It sleeps between them, as a node does, so each begins on cold caches.
func measure(count int) time.Duration {
	groups := make([]*group, count)
	for i := range groups {
		groups[i] = newGroup()
	}
	before := cpu()
	for range rounds {
		for _, g := range groups {
			must(g.nodes[0].Propose(make([]byte, roundBytes/count)))
			g.settle(false)
		}
		time.Sleep(period)
	}
	took := cpu() - before
	for _, g := range groups {
		if g.applied < 3*rounds {
			log.Fatalf("three replicas applied %d entries in %d rounds", g.applied, rounds)
		}
	}
	return took / rounds
}

func main() {
	for _, count := range []int{3, 3, 12, 16, 36} {
		fmt.Printf("%2d groups: %v a round\n", count, measure(count).Round(time.Microsecond))
	}
}

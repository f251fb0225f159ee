// Command age shows what a live root's history costs a node as it grows. It starts a cluster whose archive takes rows
// after seconds in place of an hour, sends effects at a steady rate, and prints a line for each tenth of the run.
// At the end it sends a sample of the keys again, and fails unless each gets its first receipt. It needs Linux.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
)

const (
	service         = "s0"
	roots, carriers = 24, 300
	sampleEvery     = 10_007
)

var (
	program = flag.String("program", "bin/rootfence", "the rootfence program")
	plain   = flag.Bool("plain", false, "send keys that carry no time")
	after   = flag.Duration("after", 2*time.Second, "how long rows stay on the nodes")
	rate    = flag.Int("rate", 30_000, "effects a second")
	tenth   = flag.Int("tenth", 30, "seconds in a tenth of the run")
	filters = flag.Int64("ledger-mib", 2, "each ledger's memory")
)

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "age-")
	if err == nil {
		err = errors.Join(run(context.Background(), dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

type soak struct {
	*client.Client
	tokens []string
	sent   int
	failed atomic.Int64
	// samples has the first receipts' ids, by request.
	samples  sync.Map
	underWay chan struct{}
}

func run(ctx context.Context, dir string) (err error) {
	cluster, err := local.Start(ctx, local.Spec{
		Dir: dir + "/cluster", Binary: *program, Colocate: true, Shards: 1, Partitions: 1, LedgerMemory: *filters << 20,
		Services: []local.Service{{Name: service, Handler: "generic"}}, Archive: dir + "/archive", ArchiveAfter: *after,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Crashes(), cluster.Stop()) }()
	s := &soak{underWay: make(chan struct{}, 2000)}
	if s.Client, err = client.Open(ctx, cluster.Path); err != nil {
		return err
	}
	defer s.Close()
	if err := s.spawn(ctx); err != nil {
		return err
	}
	fmt.Println("rows\tfailed\tseconds\tstore MB\tmemory MB\tCPU µs\tarchive MB")
	for range 10 {
		began, before := time.Now(), measure(cluster)
		var mean usage
		for second := range *tenth {
			s.send(ctx, began.Add(time.Duration(second)*time.Second))
			now := measure(cluster)
			mean.storeMB += now.storeMB / float64(*tenth)
			mean.memoryMB += now.memoryMB / float64(*tenth)
			mean.cpuMicros = (now.cpuMicros - before.cpuMicros) / float64(*tenth**rate)
		}
		fmt.Printf("%d\t%d\t%.0f\t%.1f\t%.0f\t%.1f\t%.0f\n", s.sent, s.failed.Load(), time.Since(began).Seconds(),
			mean.storeMB, mean.memoryMB, mean.cpuMicros, megabytes(dir+"/archive"))
	}
	return s.replay(ctx)
}

func (s *soak) spawn(ctx context.Context) error {
	services := []string{service}
	for root := range roots {
		grant, err := s.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: fmt.Sprint("run-", root), Services: services})
		if err != nil {
			return err
		}
		request := &apiv1.SpawnRequest{Token: grant.Token}
		for i := range carriers {
			spec := &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: services}
			request.Carriers = append(request.Carriers, spec)
		}
		spawned, err := s.Spawn(ctx, request)
		if err != nil {
			return err
		}
		for _, carrier := range spawned.Carriers {
			s.tokens = append(s.tokens, carrier.Token)
		}
	}
	return nil
}

// send sends one second's effects. It falls behind if the cluster does.
func (s *soak) send(ctx context.Context, from time.Time) {
	for i := range *rate {
		if i%100 == 0 {
			time.Sleep(time.Until(from.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		}
		s.sent++
		key, _ := client.StampedKey(time.Now(), strconv.Itoa(s.sent)) // The job is created now, and keeps its key.
		if *plain {
			key = fmt.Sprintf("job-%.16x", sha256.Sum256([]byte(key)))
		}
		request := &apiv1.CommitRequest{Token: s.tokens[s.sent*(carriers+1)%len(s.tokens)], Key: key}
		sampled := s.sent%sampleEvery == 0
		s.underWay <- struct{}{}
		s.CommitFunc(ctx, service, request, client.Options{}, func(reply *apiv1.CommitResponse, err error) {
			if <-s.underWay; err != nil {
				s.failed.Add(1)
			} else if sampled {
				s.samples.Store(request, strings.Clone(reply.Receipt.Id))
			}
		})
	}
}

func (s *soak) replay(ctx context.Context) error {
	count, began := 0, time.Now()
	for request, id := range s.samples.Range {
		reply, err := s.Commit(ctx, service, request.(*apiv1.CommitRequest))
		if err != nil || reply.Receipt.Id != id {
			return errors.Join(err, fmt.Errorf("the replay of %s got %v", id, reply))
		}
		count++
	}
	fmt.Printf("%d replays got their first receipts, in %v\n", count, time.Since(began).Round(time.Millisecond))
	return nil
}

// usage has the mean of the nodes' stores and memory, and the sum of their CPU.
type usage struct{ storeMB, memoryMB, cpuMicros float64 }

func measure(cluster *local.Cluster) (u usage) {
	const userTime, systemTime, residentPages, microsPerTick = 13, 14, 23, 10_000
	dirs := map[int]string{}
	for _, node := range cluster.File.Nodes {
		dirs[node.PID] = node.DataDir
	}
	for pid, dir := range dirs {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil {
			continue // The cluster reports its crashes.
		}
		field := func(i int) float64 {
			n, _ := strconv.ParseFloat(strings.Fields(string(stat))[i], 64)
			return n
		}
		u.cpuMicros += (field(userTime) + field(systemTime)) * microsPerTick
		u.memoryMB += field(residentPages) * float64(os.Getpagesize()) / 1e6 / float64(len(dirs))
		u.storeMB += megabytes(filepath.Join(dir, "stores")) / float64(len(dirs))
	}
	return u
}

// megabytes passes over the files that are deleted meanwhile.
func megabytes(dir string) (total float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += float64(info.Size()) / 1e6
		}
		return nil
	})
	return total
}

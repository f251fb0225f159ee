package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Of a cluster's three nodes, the first ones are kept, and the last is emptied.
const keptNodes, refills = 2, 3

type meter struct {
	name    string
	cluster *local.Cluster
	groups  []*apiv1.Group
}

// usage has the mean sizes of the nodes that are kept, and the CPU of all nodes together.
type usage struct {
	rows, ledgerMB, shardMB, heapMB, residentMB, cpuMicros float64
	refill                                                 refill
}

// refill is what it took to fill an emptied node. Its stores have none of the garbage that the others have.
type refill struct {
	took              time.Duration
	ledgerMB, shardMB float64
}

func (r refill) String() string {
	return fmt.Sprintf("%v for %.1f MB of the ledger and %.1f of the shard", r.took, r.ledgerMB, r.shardMB)
}

// during takes the sizes in the second half of the time, and the live heap at its end.
func (m meter) during(ctx context.Context, seconds int, work func(second int)) (u usage, err error) {
	const userTime, systemTime, residentPages, microsPerTick = 13, 14, 23, 10_000
	nodes := m.cluster.File.Processes()
	cpu := func() (micros float64) {
		for _, node := range nodes {
			micros += (m.stat(node, userTime) + m.stat(node, systemTime)) * microsPerTick
		}
		return micros
	}
	before, samples := cpu(), float64(keptNodes*(seconds-seconds/2))
	for second := range seconds {
		if work(second); second < seconds/2 {
			continue
		}
		for _, node := range nodes[:keptNodes] {
			u.residentMB += m.stat(node, residentPages) * float64(os.Getpagesize()) / 1e6 / samples
			u.ledgerMB += m.storeMB(node, topology.KindSink) / samples
			u.shardMB += m.storeMB(node, topology.KindAuthority) / samples
		}
	}
	u.cpuMicros = cpu() - before
	for _, node := range nodes[:keptNodes] {
		text, err := m.get(ctx, node, "/debug/pprof/heap?gc=1&debug=1")
		_, figure, _ := strings.Cut(string(text), "# HeapAlloc = ")
		var heap float64
		if _, unread := fmt.Sscan(figure, &heap); unread != nil {
			return u, fmt.Errorf("reading the heap of %s: %w", node.Name, errors.Join(err, unread))
		}
		u.heapMB += heap / 1e6 / keptNodes
	}
	return u, nil
}

func (m meter) stat(node client.ClusterNode, field int) float64 {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", m.cluster.PID(node.Name)))
	if err != nil {
		return 0 // The cluster reports its crashes.
	}
	n, _ := strconv.ParseFloat(strings.Fields(string(stat))[field], 64)
	return n
}

func (m meter) storeMB(node client.ClusterNode, kind string) (total float64) {
	for _, group := range m.groups {
		if group.Kind == kind {
			total += megabytes(filepath.Join(node.DataDir, "stores", fmt.Sprint("group-", group.Id)))
		}
	}
	return total
}

func (m meter) get(ctx context.Context, node client.ClusterNode, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+m.cluster.File.OperatorKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (m meter) saveProfile(ctx context.Context, tenth int) error {
	if *profiles == "" {
		return nil
	}
	profile, err := m.get(ctx, m.cluster.File.Processes()[keptNodes-1], "/debug/pprof/heap?gc=1")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profiles, fmt.Sprintf("%s-%d.pprof", m.name, tenth)), profile, 0o600)
}

// refill takes the median time from a start on an empty disk until the node has caught up. There is no load then.
func (m meter) refill(ctx context.Context) (refill, error) {
	node := m.cluster.File.Processes()[keptNodes]
	var times []time.Duration
	for range refills {
		if err := errors.Join(m.cluster.Kill(node.Name), os.RemoveAll(node.DataDir)); err != nil {
			return refill{}, err
		}
		time.Sleep(time.Second) // The others elect their leaders meanwhile.
		began := time.Now()
		if err := m.cluster.Restart(node.Name); err != nil {
			return refill{}, err
		}
		if err := m.cluster.WaitReady(ctx); err != nil {
			return refill{}, err
		}
		times = append(times, time.Since(began))
	}
	took := median(times).Round(time.Millisecond)
	return refill{took, m.storeMB(node, topology.KindSink), m.storeMB(node, topology.KindAuthority)}, nil
}

func compare(first, last usage) string {
	forEachRow := 1e6 / (last.rows - first.rows)
	return fmt.Sprintf("ten times the history took %.2f times the disk (%.1f bytes a row in the ledger, and %.1f in "+
		"the shard), %.2f times the heap, %.2f times the resident memory and %.2f times the CPU; "+
		"a refill took %v, and then %v",
		(last.ledgerMB+last.shardMB)/(first.ledgerMB+first.shardMB), (last.ledgerMB-first.ledgerMB)*forEachRow,
		(last.shardMB-first.shardMB)*forEachRow, last.heapMB/first.heapMB, last.residentMB/first.residentMB,
		last.cpuMicros/first.cpuMicros, first.refill, last.refill)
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

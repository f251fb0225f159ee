package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	restartSeconds = "restart_s"
	storedBytes    = "stored_bytes_per_effect_each_replica"
)

// measureRestart starts the cluster that a drill left, and adds to its result the
// seconds until every group is ready, and what the partitions' stores take on disk.
func measureRestart(ctx context.Context, program, dir string, r *result) (err error) {
	began := time.Now()
	cluster, err := local.Start(ctx, local.Spec{Dir: dir, Binary: program, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	r.Measures[restartSeconds] = measure.Value(time.Since(began).Seconds())

	// Until its next checkpoint, a replica has its newest rows only in the log.
	select {
	case <-time.After(replica.DefaultTuning().CheckpointAge * 3 / 2):
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	bytes, err := ledgerBytes(ctx, cluster)
	r.Measures[storedBytes] = measure.Value(bytes / float64(r.Counts["ledger_rows"]))
	return err
}

// ledgerBytes returns the size of one replica of every partition: rows, index, tallies and the services' own state.
func ledgerBytes(ctx context.Context, cluster *local.Cluster) (total float64, err error) {
	c, err := client.Open(ctx, cluster.Path)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	for _, node := range c.Map().Nodes {
		at := slices.IndexFunc(cluster.File.Nodes, func(n client.ClusterNode) bool { return n.Name == node.Name })
		for _, group := range c.Map().Groups {
			hasStore := group.Log == 0 || group.Log == group.Id
			if group.Kind == topology.KindSink && hasStore && slices.Contains(group.Members, node.Id) {
				size, err := sizeOf(
					filepath.Join(cluster.File.Nodes[at].DataDir, "stores", fmt.Sprint("group-", group.Id)))
				if err != nil {
					return 0, err
				}
				total += float64(size) / float64(len(group.Members))
			}
		}
	}
	return total, nil
}

func sizeOf(dir string) (size int64, err error) {
	err = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		} else if path != dir && errors.Is(err, fs.ErrNotExist) {
			return nil // A compaction has just replaced it.
		}
		return err
	})
	return size, err
}

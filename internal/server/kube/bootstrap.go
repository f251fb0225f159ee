package kube

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/node"
)

// An empty volume may be a new one or a lost one, so a node bootstraps only if it has a ticket. Tickets are issued
// once, before the cluster's keys are stored anywhere, and no node serves until every ticket is spent.
// So a cluster that has ever served has no ticket, and cannot get one.

// ticket names its Secret's UID, so that the copy in a backup is void.
func ticket(tickets *secret, cluster string) string { return cluster + " " + tickets.Metadata.UID }

func (r Release) issueTickets(ctx context.Context, plan *config.Plan) error {
	tickets, err := r.read(ctx, ticketsSecret)
	if err != nil {
		return err
	}
	if err := r.write(ctx, tickets, nil); err != nil {
		return err
	}
	issued := files{}
	for _, n := range plan.Nodes {
		issued[n.Name] = []byte(ticket(tickets, plan.Map.ClusterId))
	}
	return r.write(ctx, tickets, issued)
}

// Bootstrap returns once the node may serve. It is safe to call before every start.
func (r Release) Bootstrap(ctx context.Context, c *config.Node, log *slog.Logger) error {
	var awaited []string
	for ; ctx.Err() == nil; pause.For(ctx, pollInterval) {
		switch unspent, err := r.spendTicket(ctx, c, log); {
		case errors.Is(err, errConflict):
		case err != nil || len(unspent) == 0:
			return err
		case !slices.Equal(unspent, awaited):
			awaited = unspent
			log.Info("waiting for the other nodes of the new cluster", "nodes", awaited)
		}
	}
	return ctx.Err()
}

// spendTicket bootstraps the node if it has a ticket, and returns the other nodes that have one.
func (r Release) spendTicket(ctx context.Context, c *config.Node, log *slog.Logger) (unspent []string, err error) {
	tickets, err := r.read(ctx, ticketsSecret)
	if err != nil {
		return nil, err
	}
	valid := maps.Clone(tickets.Data)
	maps.DeleteFunc(valid, func(_ string, t []byte) bool { return string(t) != ticket(tickets, c.Map.Proto.ClusterId) })
	if valid[c.Name] != nil {
		// The state comes first, so that a crash in between leaves the ticket for the next try.
		if err := createFirstState(c); err != nil {
			return nil, err
		}
		log.Info("bootstrapped", "node", c.Name)
		delete(valid, c.Name)
		err = r.write(ctx, tickets, valid)
	}
	return slices.Sorted(maps.Keys(valid)), err
}

// createFirstState makes the data directory appear whole. It leaves one that exists alone.
func createFirstState(c *config.Node) error {
	if _, err := os.Stat(c.DataDir); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, host.Check(c.DataDir, c.Map))
	}
	staged := *c
	staged.DataDir += ".new"
	if err := os.RemoveAll(staged.DataDir); err != nil {
		return err
	}
	if _, err := node.Bootstrap(&staged, ""); err != nil {
		return err
	}
	volume, err := os.Open(filepath.Dir(c.DataDir))
	if err != nil {
		return err
	}
	return cmp.Or(os.Rename(staged.DataDir, c.DataDir), volume.Sync(), volume.Close())
}

package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// exitNotWell is the status of a check that ran, and whose answer is no.
const exitNotWell = 3

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each node and group, and what needs attention",
		Long: `Show each node and group, and what needs attention. It works while the authority is down.

It exits 0 if the cluster is healthy, 3 if it lists problems, and 1 if it could not ask.
It also says how busy the cluster is, and names what makes calls slow, which changes no exit status.
It shows the edges too, but only "rootfence edge status" fails for one that is down.`,
		Example: `  rootfence status --cluster dev/cluster.json
  rootfence status --json | jq -r '.problems[]'`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		health, err := cluster.health(command.Context())
		if err != nil {
			return err
		}
		edges, err := cluster.askEdges(command.Context())
		if err != nil {
			return err
		}
		health.Problems = append(health.Problems, edgeProblems(edges)...)
		write := func(w io.Writer) error { return writeHealth(w, health, edges) }
		if err := output.print(command, health, write); err != nil {
			return err
		}
		if len(health.Problems) > 0 {
			return ExitError{Code: exitNotWell}
		}
		return nil
	}
	return command
}

func writeHealth(w io.Writer, health *apiv1.Health, edges []edgeHealth) error {
	nodes := newTable(w, "NODE", "URL", "ZONE", "STATE", "SECRETS", "GROUPS", "KNOWS")
	for _, n := range health.Nodes {
		state, secrets, knows := "silent", "", ""
		if n.Status != nil {
			state, secrets = "up", fmt.Sprintf("rev %d", n.Status.SecretsRevision)
			knows = fmt.Sprintf("version %d", n.Status.HighestVersion)
		}
		nodes.row(n.Node.Name, n.Node.Url, n.Node.Zone, state, secrets, len(groupsOn(health, n.Node.Name)), knows)
	}
	if err := nodes.flush(); err != nil {
		return err
	}
	fmt.Fprintln(w)
	if err := writeEdges(w, edges); err != nil {
		return err
	}
	groups := newTable(w, "GROUP", "LEADER", "MEMBERS", "READY", "LAG", "STATE")
	for _, g := range health.Groups {
		var ready int
		var lag uint64
		for _, r := range g.Replicas {
			if r.Ready && slices.Contains(g.Members, r.Node) {
				ready, lag = ready+1, max(lag, r.Lag)
			}
		}
		groups.row(g.Name, g.Leader, g.Members, fmt.Sprintf("%d/%d", ready, len(g.Members)), lag, gaugesText(g))
	}
	if err := groups.flush(); err != nil {
		return err
	}
	fmt.Fprintln(w)
	writeStorage(w, health)
	saySuspended(w, health.Suspensions)
	if len(health.Observed) > 0 {
		say(w, "In observe mode, and so not fully fenced: %s.", strings.Join(health.Observed, ", "))
	}
	for _, g := range health.Groups {
		if g.NearlyFullRoots > 0 {
			say(w, "Warning: %s has %s near the limit of carriers, such as %s. Move the work to a new root.",
				g.Name, count(int(g.NearlyFullRoots), "root"), g.FullestRoot)
		}
	}
	for _, line := range health.Repairs {
		say(w, "Repair: %s.", line)
	}
	if health.Load != "" {
		say(w, "Load: %s.", health.Load)
	}
	say(w, "The cluster version is %d.", health.ClusterVersion)
	switch {
	case len(health.Problems) > 0:
		for _, line := range health.Slow {
			say(w, "Slow: %s.", line)
		}
		say(w, "Cluster %s needs attention:", health.ClusterId)
		writeList(w, health.Problems)
	case len(health.Slow) > 0:
		say(w, "Cluster %s is healthy, but slow:", health.ClusterId)
		writeList(w, health.Slow)
	default:
		say(w, "Cluster %s is healthy.", health.ClusterId)
	}
	return nil
}

func writeList(w io.Writer, items []string) {
	for _, item := range items {
		say(w, "  - %s", item)
	}
}

func groupsOn(health *apiv1.Health, node string) []*apiv1.GroupHealth {
	return slices.DeleteFunc(slices.Clone(health.Groups), func(g *apiv1.GroupHealth) bool {
		return !slices.Contains(g.Members, node)
	})
}

func gaugesText(g *apiv1.GroupHealth) string {
	if !g.Measured {
		return ""
	}
	if g.Kind == topology.KindAuthority {
		text := fmt.Sprintf("%d live roots, %d pending revokes", g.LiveRoots, g.PendingRevokes)
		if g.PendingRevokes > 0 {
			text += ", oldest " + ageText(g.OldestPendingMs)
		}
		return text
	}
	parts := []string{"view " + ageText(g.ViewAgeMs) + " old", fmt.Sprintf("%d ledger rows", g.LedgerRows)}
	if !g.ViewCurrent {
		parts[0] = "view STALE"
	}
	if g.OpenPermits > 0 {
		parts = append(
			parts,
			fmt.Sprintf(
				"%d open permits, %d overdue, oldest %s",
				g.OpenPermits,
				g.OverduePermits,
				ageText(g.OldestPermitMs),
			),
		)
	}
	return strings.Join(parts, ", ")
}

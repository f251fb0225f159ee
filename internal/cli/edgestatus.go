package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/server/edge"
)

// The states of an edge.
const (
	edgeReady    = "ready"
	edgeNotReady = "not ready"
	edgeSilent   = "silent"
	// An unverified edge runs, and shows a certificate that this machine does not accept.
	edgeUnverified = "unverified"
)

// edgeHealth is what one edge of the cluster file has answered. Status is nil if it is silent or unverified.
type edgeHealth struct {
	Name    string `json:"name"`
	Service string `json:"service,omitempty"`
	URL     string `json:"url"`
	State   string `json:"state"`
	// Cause says why it is not ready.
	Cause  string       `json:"cause,omitempty"`
	Status *edge.Status `json:"status,omitempty"`
}

func newEdgeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Ask each edge in the cluster file whether it is ready",
		Long: `Ask each edge in the cluster file whether it is ready.

It exits 0 if all are ready and have no problem, 3 if not, and 1 if the file lists no edge.`,
		Example: "  rootfence edge status --cluster cluster/cluster.json",
		Args:    cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		edges, err := cluster.askEdges(command.Context())
		if err != nil {
			return err
		}
		if len(edges) == 0 {
			return errors.New("no edge is known; give --cluster a cluster.json, and run `rootfence edge add`")
		}
		problems := edgeProblems(edges)
		err = output.print(command, map[string]any{"edges": edges}, func(w io.Writer) error {
			defer writeList(w, problems)
			return writeEdges(w, edges)
		})
		unready := slices.ContainsFunc(edges, func(e edgeHealth) bool { return e.State != edgeReady })
		if err == nil && (unready || len(problems) > 0) {
			return ExitError{Code: exitNotWell}
		}
		return err
	}
	return command
}

// askEdges asks all the edges in the cluster file at once. A cluster that is named by URLs has none.
func (f *clusterFlags) askEdges(ctx context.Context) ([]edgeHealth, error) {
	path, _, err := f.target()
	if path == "" {
		return nil, err
	}
	file, err := client.ReadClusterFile(path)
	if err != nil {
		return nil, err
	}
	access, err := file.Config()
	if err != nil {
		return nil, err
	}
	edges := make([]edgeHealth, len(file.Edges))
	var asking sync.WaitGroup
	for i, listed := range file.Edges {
		asking.Go(func() {
			e := edgeHealth{Name: listed.Name, Service: listed.Service, URL: listed.URL, State: edgeSilent}
			switch status, err := askEdge(ctx, listed, access.TLS); {
			case isUnverified(err):
				e.State, e.Cause = edgeUnverified, err.Error()
			case err != nil:
				e.Cause = err.Error()
			case status.Name != listed.Name:
				e.Cause = fmt.Sprintf("the edge %.60q answers at its URL", status.Name)
			case len(status.Waits) > 0:
				e.State, e.Cause, e.Status = edgeNotReady, strings.Join(status.Waits, "; "), status
			default:
				e.State, e.Status = edgeReady, status
			}
			edges[i] = e
		})
	}
	asking.Wait()
	return edges, nil
}

// askEdge also accepts a certificate of the edge's own from a CA that this machine trusts. It may be for any name,
// such as a balancer's, since the question carries no key.
func askEdge(ctx context.Context, listed client.ClusterEdge, clusterCAs *tls.Config) (*edge.Status, error) {
	status, err := edge.Ask(ctx, listed.URL, clusterCAs)
	refusal, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	if !unverified {
		return status, err
	}
	security := &tls.Config{}
	if names := refusal.UnverifiedCertificates[0].DNSNames; len(names) > 0 {
		security.ServerName = names[0]
	}
	return edge.Ask(ctx, listed.URL, security)
}

func isUnverified(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

// edgeProblems returns what the edges that answer need of an operator.
func edgeProblems(edges []edgeHealth) (problems []string) {
	for _, e := range edges {
		if e.Status != nil {
			problems = append(problems, e.Status.Problems...)
		}
	}
	return problems
}

func writeEdges(w io.Writer, edges []edgeHealth) error {
	if len(edges) == 0 {
		return nil
	}
	table := newTable(w, "EDGE", "URL", "SERVICE", "STATE", "CAUSE")
	for _, e := range edges {
		table.row(e.Name, e.URL, e.Service, e.State, e.Cause)
	}
	defer fmt.Fprintln(w)
	return table.flush()
}

// checkVerified fails for an edge that runs, and cannot be asked which CAs it has.
func checkVerified(edges []edgeHealth) error {
	for _, e := range edges {
		if e.State == edgeUnverified {
			return fmt.Errorf("edge %s runs, and may lack the last step's CAs (%s); have this machine trust its "+
				"certificate, as with SSL_CERT_FILE, or stop the edge for this step", e.Name, e.Cause)
		}
	}
	return nil
}

// edgesBehind names the edges that run with other CAs than these, and those that are silent and so may.
func edgesBehind(edges []edgeHealth, authorities string) (running, silent []string) {
	for _, e := range edges {
		if e.Status == nil {
			silent = append(silent, e.Name)
		} else if e.Status.Authorities != authorities {
			running = append(running, e.Name)
		}
	}
	return running, silent
}

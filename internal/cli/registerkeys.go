package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
)

// keyEdit is a change of a plan's keys. The plan was checked against health, before the change.
type keyEdit struct {
	cluster *clusterFlags
	plan    *config.Plan
	dir     string
	health  *apiv1.Health
}

// register makes the plan's keys the cluster's, unless another command has changed those since the check.
// The keys stay staged until the caller has saved the plan, and calls config.DiscardStaged.
func (e *keyEdit) register(ctx context.Context) error {
	if err := e.plan.Stage(e.dir); err != nil {
		return err
	}
	return e.swap(ctx, e.health.Fingerprints, e.plan.Secrets.Fingerprints())
}

func (e *keyEdit) swap(ctx context.Context, before, after *apiv1.KeyFingerprints) error {
	request := &apiv1.RegisterKeysRequest{Before: before, After: after}
	_, err := callCluster(ctx, e.cluster, apiv1.ClusterClient.RegisterKeys, request)
	return err
}

// withdraw takes a registration back, for a change that the cluster has then refused.
func (e *keyEdit) withdraw(ctx context.Context) error {
	saved, err := config.ReadPlan(e.dir)
	if err == nil {
		err = e.swap(ctx, e.plan.Secrets.Fingerprints(), saved.Secrets.Fingerprints())
	}
	if err != nil {
		return err
	}
	return config.DiscardStaged(e.dir)
}

func newReclaimCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "reclaim",
		Short: "Give up keys that were made in a lost copy of the directory, and that no node runs with",
		Long: `Give up keys that were made in a lost copy of the directory, and make this directory's keys the
cluster's again. It is refused unless every node answers, and none runs with a key that this
directory lacks. It raises the revision, so a rolling restart follows.`,
		Example: "  rootfence rotate reclaim --cluster backup/cluster.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.editKeys(command.Context(), (*config.Plan).CheckReclaim, func(e *keyEdit) error {
				// A revision is never used twice, or a node could take the lost keys for newer ones.
				e.plan.Secrets.Revision = max(e.plan.Secrets.Revision, e.health.Fingerprints.GetRevision()) + 1
				if err := e.register(command.Context()); err != nil {
					return err
				}
				if err := e.saveKeys(); err != nil {
					return err
				}
				revision := e.plan.Secrets.Revision
				result := &rotated{Changed: true, Revision: revision, Restart: behind(e.health, revision)}
				return output.print(command, result, func(w io.Writer) error { return result.write(w, "") })
			})
		},
	}
}

// saveKeys completes a registered change that concerns every node.
func (e *keyEdit) saveKeys() error {
	if err := e.plan.SaveKeys(e.dir); err != nil {
		return err
	}
	return config.DiscardStaged(e.dir)
}

func newRewriteTrustCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "rewrite-trust",
		Short: "Write a lost or broken trust.json anew, with every key that the cluster has had",
		Long: `Write a lost or broken trust.json anew, with every key that the cluster has had. That includes
any key which you had removed because it leaked, so remove those again before you hand the file out.
It asks no node, and leaves a usable file alone.`,
		Example: "  rootfence rotate rewrite-trust --cluster cluster/cluster.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, _, err := cluster.target()
			if path == "" {
				return cmp.Or(err, errNoPlan)
			}
			former, err := config.RewriteTrust(filepath.Dir(path))
			if errors.Is(err, fs.ErrNotExist) {
				return errNoPlan
			} else if err != nil {
				return err
			}
			return output.print(command, map[string][]string{"formerKeys": former}, func(w io.Writer) error {
				say(w, "Wrote trust.json anew.")
				if len(former) > 0 {
					say(w, "It has these former keys. Remove each that has leaked, before you hand the file out:")
					writeList(w, former)
				}
				return nil
			})
		},
	}
}

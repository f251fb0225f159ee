package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// rotation is one kind of key. Each of its steps has a sentence on what else the operator must do.
type rotation struct {
	name, short, long string
	take              func(*config.Plan, config.Step) (changed bool, err error)
	then              map[config.Step]string
	// checkRetire, if set, says whether the cluster can do without the older keys.
	checkRetire func(*config.Plan, *apiv1.Health) error
	// reachesEdges says that edges hold these keys too.
	reachesEdges bool
}

var rotations = []rotation{{
	name: "token", short: "Rotate the keys that tokens are minted with", take: (*config.Plan).RotateTokens,
	long: `Running carriers keep working through add and use. After retire, every token from before
the rotation is refused, for replays too, so retire once those carriers have ended, or if a key leaked.`,
	then: map[config.Step]string{
		config.StepAdd: "Then run `rootfence rotate token use`.",
		config.StepUse: "Older tokens work until you run `rootfence rotate token retire`.",
	},
}, {
	name: "signing", short: "Rotate the keys that certificates and leaves are signed with",
	take: (*config.Plan).RotateSigning,
	long: `Retire destroys the old private keys. Their public halves stay in trust.json, and old
certificates keep their bytes. It is refused until the cluster has stored their signatures, and a
restore from the archive no longer needs the old keys.`,
	checkRetire: func(plan *config.Plan, health *apiv1.Health) error {
		return cmp.Or(checkSignaturesStored(plan, health), checkArchiveSwept(health))
	},
	then: map[config.Step]string{
		config.StepAdd:    "Give verifiers the new trust.json. Then run `rootfence rotate signing use`.",
		config.StepUse:    "To destroy the old private keys, run `rootfence rotate signing retire`.",
		config.StepRetire: "Old private keys remain in any backup of secrets.json or of a keys.json.",
	},
}, {
	name: "tls", short: "Rotate the CA, and every node's certificate", take: (*config.Plan).RotateTLS,
	long:         "After retire, a certificate of the old CA, such as a removed node's, opens no connection.",
	reachesEdges: true,
	then: map[config.Step]string{
		config.StepAdd: "Give the new ca.pem to clients that use it, " +
			"and restart them. Then run `rootfence rotate tls use`.",
		config.StepUse:    "Then run `rootfence rotate tls retire`.",
		config.StepRetire: "Give the new ca.pem to clients that use it.",
	},
}}

const rotateSteps = `A rotation has steps, and every node restarts after each, one at a time:

  add     makes a new key, which nodes honour and do not use yet
  use     makes it the key for new work
  retire  has every node refuse the older keys at once, and forgets them

A step rewrites each node's keys.json beside the cluster file. It is refused until every
node runs with the last step's keys, and taking a step twice changes nothing.`

// rotated is the outcome of a step.
type rotated struct {
	Changed  bool   `json:"changed"`
	Revision uint64 `json:"revision"`
	// Restart has the nodes that are not known to run with that revision.
	Restart []string `json:"restart"`
	// RestartEdges has the edges that are not known to run with the current CAs.
	RestartEdges []string `json:"restartEdges,omitempty"`
}

func newRotateCommand() *cobra.Command {
	command := newParentCommand("rotate", "Rotate token, signing or TLS keys, over rolling restarts")
	command.Long = rotateSteps
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	for _, r := range rotations {
		command.AddCommand(&cobra.Command{
			Use: r.name + " STEP", Short: r.short, Long: r.short + ". " + rotateSteps + "\n\n" + r.long,
			Example: fmt.Sprintf("  rootfence rotate %[1]s add\n  # copy the keys, "+
				"and restart each node in turn\n  rootfence rotate %[1]s use", r.name),
			Args:      cobra.ExactArgs(1),
			ValidArgs: []string{string(config.StepAdd), string(config.StepUse), string(config.StepRetire)},
			RunE: func(command *cobra.Command, args []string) error {
				return cluster.editKeys(command.Context(), (*config.Plan).CheckCurrent, func(e *keyEdit) error {
					result, err := r.step(command.Context(), e, config.Step(args[0]))
					if err != nil {
						return err
					}
					return output.print(command, result, func(w io.Writer) error {
						return result.write(w, r.then[config.Step(args[0])])
					})
				})
			},
		})
	}
	command.AddCommand(newReclaimCommand(cluster, output), newRewriteTrustCommand(cluster, output))
	return command
}

func (r rotation) step(ctx context.Context, e *keyEdit, step config.Step) (*rotated, error) {
	plan, health := e.plan, e.health
	authorities, err := plan.AuthorityDigests()
	if err != nil {
		return nil, err
	}
	var edges []edgeHealth
	if r.reachesEdges {
		if edges, err = e.cluster.askEdges(ctx); err != nil {
			return nil, err
		}
	}
	lateEdges, _ := edgesBehind(edges, plan.AuthorityStage())
	changed, err := r.take(plan, step)
	if err != nil {
		return nil, err
	}
	if changed {
		// An edge that is not running loses nothing, and may never be started.
		if len(lateEdges) > 0 && step != config.StepAdd {
			return nil, fmt.Errorf("these edges run without the last step's CAs; "+
				"give them their keys.json and restart them first: %s", strings.Join(lateEdges, ", "))
		}
		if err := checkVerified(edges); err != nil && step != config.StepAdd {
			return nil, err
		}
		// A key that nobody uses yet can harm no node, so adding one never has to wait.
		if late := behind(health, plan.Secrets.Revision); len(late) > 0 && step != config.StepAdd {
			return nil, fmt.Errorf("not every node is known to run with revision %d of the secrets; "+
				"give these their keys.json and restart them first: %s",
				plan.Secrets.Revision, strings.Join(late, ", "))
		}
		if step == config.StepRetire && r.checkRetire != nil {
			if err := r.checkRetire(plan, health); err != nil {
				return nil, err
			}
		}
		plan.Secrets.Revision++
	}
	if step == config.StepRetire {
		// The cluster goes first: once the plan is saved, it no longer knows the CAs that it dropped.
		if err := retireInCluster(ctx, e.cluster, plan, authorities); err != nil {
			return nil, err
		}
	}
	if changed {
		if err := e.register(ctx); err != nil {
			return nil, err
		}
	}
	result := &rotated{
		Changed:  changed,
		Revision: plan.Secrets.Revision,
		Restart:  behind(health, plan.Secrets.Revision),
	}
	result.RestartEdges = slices.Concat(edgesBehind(edges, plan.AuthorityStage()))
	if len(result.Restart)+len(lateEdges) == 0 {
		return result, nil
	}
	// A repeated step writes too, in case the first was interrupted.
	return result, e.saveKeys()
}

// checkSignaturesStored refuses to destroy a key without which a final certificate could not be served.
func checkSignaturesStored(plan *config.Plan, health *apiv1.Health) error {
	for _, g := range health.Groups {
		needsOld := slices.ContainsFunc(g.SigningKeysNeeded, func(id string) bool {
			return id != plan.ActiveAuthorityKey()
		})
		if g.Kind == topology.KindAuthority && (needsOld || !g.SigningKeysKnown) {
			return fmt.Errorf("%s is not known to have stored the signature of every certificate of the older keys; "+
				"its leader does so by itself, so check `rootfence status` and run this again in a minute", g.Name)
		}
	}
	return nil
}

func hasArchive(health *apiv1.Health) bool {
	return slices.ContainsFunc(health.Nodes, func(n *apiv1.NodeHealth) bool { return n.Status.GetArchives() })
}

// checkArchiveSwept keeps a rotation from ending while a restore would have to believe a key that may have leaked.
func checkArchiveSwept(health *apiv1.Health) error {
	if !hasArchive(health) {
		return nil
	}
	maxAgeMs := uint64(archive.MaxLoss.Milliseconds())
	for _, g := range health.Groups {
		if a := g.Archive; g.Kind != topology.KindControl && (a == nil || a.Suspect || a.NeedsOlderKey ||
			a.Failure != "" || a.LagMs > maxAgeMs) {
			return fmt.Errorf("a restore of %s may still need the older keys; its leader archives it again by itself, "+
				"so check `rootfence status` and run this again in a minute", g.Name)
		}
	}
	if p := health.RestorePoint; p.GetNumber() == 0 || p.Failure != "" || p.AgeMs > maxAgeMs || len(p.Stale) > 0 {
		return errors.New("the archive's restore points are not keeping up, so a restore may still need the older " +
			"keys; check `rootfence status` and run this again in a minute")
	}
	return nil
}

// retireInCluster has every node refuse what the plan has dropped, without waiting for its restart.
func retireInCluster(ctx context.Context, cluster *clusterFlags, plan *config.Plan, authorities []string) error {
	retired, err := plan.Retired(authorities)
	if err != nil {
		return err
	}
	request := &apiv1.RetireSecretsRequest{Retire: retired}
	change, err := callCluster(ctx, cluster, apiv1.ClusterClient.RetireSecrets, request)
	if err == nil && len(change.Unconfirmed) > 0 {
		return fmt.Errorf("these nodes have not confirmed, "+
			"and may accept the old keys until they hear from the authority: "+
			"%s; run this again once they answer", strings.Join(change.Unconfirmed, ", "))
	}
	return err
}

func behind(health *apiv1.Health, revision uint64) []string {
	names := []string{}
	for _, n := range health.Nodes {
		if n.Status.GetSecretsRevision() < revision {
			names = append(names, n.Node.Name)
		}
	}
	return names
}

func (r *rotated) write(w io.Writer, then string) error {
	if r.Changed {
		say(w, "The secrets are now at revision %d.", r.Revision)
	} else {
		say(w, "This step had nothing to change. The secrets are at revision %d.", r.Revision)
	}
	if len(r.Restart) > 0 {
		say(w, "Give each of these its nodes/NAME/keys.json, "+
			"and restart it once `rootfence node safe-to-restart` agrees:")
		writeList(w, r.Restart)
	}
	if len(r.RestartEdges) > 0 {
		say(w, "Give each of these edges its edges/NAME/keys.json, and restart it:")
		writeList(w, r.RestartEdges)
	}
	if then != "" {
		say(w, "%s", then)
	}
	return nil
}

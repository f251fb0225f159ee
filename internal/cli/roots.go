package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
)

func newRootsCommand() *cobra.Command {
	command := newParentCommand("root", "Create, renew, finish, list and look at roots")
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.AddCommand(newRootCreateCommand(cluster, output), newReauthorizeCommand(cluster, output),
		newRootListCommand(cluster, output), newRootShowCommand(cluster, output), newRootTreeCommand(cluster, output),
		newRootActivityCommand(cluster, output), newRenewCommand(cluster, output), newFinishCommand(cluster, output))
	return command
}

func newRootCreateCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.CreateRootRequest{Labels: map[string]string{}}
	command := &cobra.Command{
		Use:   "create ROOT --service NAME",
		Short: "Create a root, and print its token",
		Long: "Create a root, and print its token, which only spawns. " +
			"Creating a live root again gives the same token.",
		Example: "  ROOTFENCE_TOKEN=$(rootfence root create run-42 --service payments,mail --label team=billing)",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			request.Root = args[0]
			grant, err := call(command.Context(), cluster, (*client.Client).CreateRoot, request)
			if err != nil {
				return err
			}
			return output.printLine(command, grant, "%s", grant.Token)
		},
	}
	addServicesFlag(command, cluster, &request.Services, "what its carriers may reach")
	command.Flags().Var(labelsFlag(request.Labels), "label", "a label to find and revoke it by; repeat it for more")
	command.Flags().Var((*millisecondsFlag)(&request.TtlMs), "ttl", "revoke it after this long, unless it is renewed")
	return command
}

func addServicesFlag(command *cobra.Command, cluster *clusterFlags, services *[]string, usage string) {
	command.Flags().Var(namesOf(services), "service", usage+"; repeat it, or separate `names` by commas")
	completeFlag(command, "service", cluster.completeServices)
	requireFlags(command, "service")
}

func newRootListCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	filter := &apiv1.ListRootsRequest{Labels: map[string]string{}}
	var asCSV bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List the epochs of roots",
		Long: "List the epochs that match every filter. With --json it prints one to a line.\n" +
			"`rootfence revoke --from` reads what --csv prints, and then takes exactly those epochs.",
		Example: `  rootfence root list --issuer ci-bot --state live
  rootfence root list --label team=billing --csv > billing.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if asCSV && output.json {
				return errors.New("give --csv or --json, not both")
			}
			if command.Flags().Changed("state") && len(filter.States) == 0 {
				return errors.New("--state is empty; give it a value, or leave it out")
			}
			roots, err := listRoots(command, cluster, filter)
			if err == nil && len(roots) == 0 {
				err = checkRootFilter(command, cluster, filter)
			}
			switch {
			case err != nil:
				return err
			case asCSV:
				return writeRootSheet(command.OutOrStdout(), roots)
			}
			return printList(command, output, roots, func(rows *table, r *apiv1.Root) {
				state := r.Revocation
				rows.row(r.Root, r.Epoch, revocation.State(state), state.GetCarriers(), r.Services, r.Issuer,
					r.CreatedAt, selector.Spell(r.Labels), revocation.Remainder(state))
			}, "ROOT", "EPOCH", "STATE", "CARRIERS", "SERVICES", "ISSUER", "CREATED", "LABELS", "NOT STOPPED")
		},
	}
	flags := command.Flags()
	flags.Var(labelsFlag(filter.Labels), "label", "only roots with this label; repeat it, and all must match")
	flags.Var(single(&filter.Issuer), "issuer", "only roots that the API key with this `name` created or used")
	flags.Var((*onceFlag)(&filter.Contains), "contains", "only roots whose id has this `text`")
	states := slices.Concat(revocation.States, revocation.NarrowerStates)
	flags.Var(namesOf(&filter.States), "state",
		"only epochs in one of these `states`: "+strings.Join(states, ", ")+"; live includes the suspended")
	flags.BoolVar(&asCSV, "csv", false, "print CSV, for a spreadsheet")
	completeFlag(command, "state", oneOf(states...))
	return command
}

// listRoots prints nothing until it has all, since a list with a hole could be taken for the roots to revoke.
func listRoots(
	command *cobra.Command, cluster *clusterFlags, filter *apiv1.ListRootsRequest,
) (roots []*apiv1.Root, err error) {
	c, err := cluster.connect(command.Context())
	if err != nil {
		return nil, err
	}
	err = incident.EachRoot(command.Context(), c, filter, func(r *apiv1.Root) error {
		roots = append(roots, r)
		return nil
	})
	set := make(incident.Epochs, len(roots))
	for i, r := range roots {
		set[i] = r.Revocation
	}
	incident.AskSuspended(command.Context(), c, set)
	for i, r := range roots {
		r.Revocation = set[i]
	}
	slices.SortFunc(roots, func(a, b *apiv1.Root) int {
		return cmp.Or(cmp.Compare(a.Root, b.Root), cmp.Compare(a.Epoch, b.Epoch))
	})
	return roots, err
}

func writeRootSheet(w io.Writer, roots []*apiv1.Root) error {
	number := func(n uint32) string { return strconv.FormatUint(uint64(n), 10) }
	sheet := incident.NewSheet(w)
	sheet.Row("root", "epoch", "state", "carriers", "services", "issuer", "created", "labels",
		"rebound", "indeterminate", "openPermits")
	for _, r := range roots {
		state := r.Revocation
		sheet.Row(r.Root, number(r.Epoch), revocation.State(state), number(state.GetCarriers()),
			strings.Join(r.Services, " "), r.Issuer, r.CreatedAt, selector.Spell(r.Labels),
			number(state.GetRebound()), number(state.GetIndeterminate()), number(state.GetOpenPermits()))
	}
	return sheet.Flush()
}

// newEpochCommand completes a command that takes one root and --epoch.
func newEpochCommand(
	command *cobra.Command, cluster *clusterFlags, run func(*cobra.Command, *apiv1.RootEpoch) error,
) *cobra.Command {
	epoch := addEpochFlag(command)
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(1), cluster.completeRoots
	command.RunE = func(command *cobra.Command, args []string) error {
		return run(command, &apiv1.RootEpoch{Root: args[0], Epoch: *epoch})
	}
	return command
}

func newRootShowCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "show ROOT", Short: "Describe one epoch of a root, and its latest effects",
		Example: "  rootfence root show run-42 --epoch 1",
	}
	return newEpochCommand(command, cluster, func(command *cobra.Command, epoch *apiv1.RootEpoch) error {
		root, err := call(command.Context(), cluster, (*client.Client).GetRoot, epoch)
		if err != nil {
			return err
		}
		return output.print(command, root, func(w io.Writer) error {
			set := incident.Epochs{root.Revocation}
			incident.AskSuspended(command.Context(), cluster.connected, set)
			state, report := set[0], cluster.report(command.Context(), set)
			facts := newTable(w, "root", root.Root)
			facts.row("epoch", root.Epoch)
			facts.row("state", revocation.Describe(state))
			facts.row("created", root.CreatedAt+" by "+root.Issuer)
			facts.row("services", root.Services)
			facts.row("labels", selector.Spell(root.Labels))
			facts.row("carriers", state.GetCarriers())
			if root.SealedCarriers > 0 {
				facts.row("sealed", fmt.Sprintf("%d more, which have ended", root.SealedCarriers))
			}
			if root.ExpiresAt != "" {
				facts.row("expires", root.ExpiresAt)
			}
			for _, s := range revocation.Suspensions(state) {
				facts.row("suspension", fmt.Sprintf("number %d, %s by %s", s.Number, s.SuspendedAt, s.SuspendedBy))
				facts.row("reason", s.Reason)
			}
			if state.GetRevokedBy() != "" {
				facts.row("revoked", state.RevokedAt+" by "+state.RevokedBy)
				facts.row("reason", state.Reason)
				facts.row("incident", root.IncidentId)
			}
			for _, wait := range state.GetWaitingOn() {
				if wait.Step != "permit" || state.OpenPermits <= stopreport.NamedPermits {
					facts.row("waits for", stopreport.WaitText(wait))
				}
			}
			if err := facts.flush(); err != nil {
				return err
			}
			for _, line := range report.known.Carriers() {
				say(w, "%s", line)
			}
			report.writeAdvice(w)
			epoch.Epoch = root.Epoch
			if activity := cluster.activityOf(command, epoch); activity != nil {
				say(w, "")
				return writeActivity(w, activity, shownRows)
			}
			return nil
		})
	})
}

func newRootTreeCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "tree ROOT",
		Short: "Show a root's carriers, each under its parent",
		Long: "Show a root's carriers, each under its parent. " +
			"A shared one was born under another root, or has been rebound to one.",
		Example: "  rootfence root tree run-42",
	}
	return newEpochCommand(command, cluster, func(command *cobra.Command, epoch *apiv1.RootEpoch) error {
		manifest, err := call(command.Context(), cluster, (*client.Client).ListCarriers, epoch)
		if err != nil {
			return err
		}
		return output.print(command, manifest, func(w io.Writer) error {
			return writeCarrierTree(w, manifest.Carriers, cluster.activityOf(command, epoch))
		})
	})
}

func writeCarrierTree(w io.Writer, carriers []*apiv1.Carrier, activity *apiv1.Activity) error {
	// A chain of delegation can be as long as the manifest.
	const deepestIndent = 16
	listed, children := map[string]bool{}, map[string][]*apiv1.Carrier{}
	for _, c := range carriers {
		listed[c.Id] = true
	}
	for _, c := range carriers {
		parent := c.Parent
		if !listed[parent] {
			parent = ""
		}
		children[parent] = append(children[parent], c)
	}
	headings, done := []any{"NAME", "ID", "KIND", "SERVICES", "SHARED"}, map[string]*apiv1.CarrierActivity{}
	if activity != nil {
		headings = append(headings, "CALLS", "LAST CALL")
	}
	for _, c := range activity.GetCarriers() {
		done[c.Id] = c
	}
	rows := newTable(w, headings...)
	var descend func(parent string, depth int)
	descend = func(parent string, depth int) {
		indent := strings.Repeat("  ", min(depth, deepestIndent))
		if depth > deepestIndent {
			indent += "[depth " + strconv.Itoa(depth+1) + "] "
		}
		for _, c := range children[parent] {
			cells := []any{
				indented{indent, c.Name + endedText(c)}, c.Id, c.Kind, c.Services, yesOrBlank(c.Shared),
				countsText(done[c.Id]), effectText(lastEffect(done[c.Id])),
			}
			rows.row(cells[:len(headings)]...)
			descend(c.Id, depth+1)
		}
	}
	descend("", 0)
	return rows.flush()
}

func endedText(c *apiv1.Carrier) (text string) {
	if c.Finished {
		text = " [finished]"
	}
	if c.Stop != "" {
		text += " [revoked: " + c.Stop + "]"
	}
	return text
}

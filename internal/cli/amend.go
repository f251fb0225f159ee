package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

type amendCommand struct {
	cluster   *clusterFlags
	output    *outputFlags
	selection *selectionFlags
	asking    *confirmFlags
	services  []string
	request   *apiv1.AmendOutcomeRequest
}

func newAmendCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "amend {SERVICE CARRIER KEY | ROOT...} --outcome OUTCOME --note TEXT",
		Short: "Say what became of effects whose outcome is unknown",
		Long: `Say, on your word, what became of effects whose outcome is unknown: committed or failed.
It needs the revoker role.

Name one effect by its service, carrier and key. Or name roots as for "revoke", to amend all of their
unknown effects: it shows them, and asks. A list with rows of "ledger export" means only those rows.
One effect that is refused stops no other.

The unknown row and a certificate that is already final stay as they are. The root's next certificate
names the one that it follows, and has your amendment. An outcome is amended once, and its key stays used.`,
		Example: `  rootfence permit amend crm run-42/1/3 update-7 --outcome failed --note "not in the log"
  rootfence permit amend --label team=billing --service crm --outcome failed --note "the CRM was down"`,
	}
	a := &amendCommand{
		cluster: cluster, output: output, selection: addSelectionFlags(command, cluster),
		asking: addConfirmFlags(command), request: &apiv1.AmendOutcomeRequest{},
	}
	flags := command.Flags()
	flags.StringVar(&a.request.Outcome, "outcome", "", "committed or failed")
	flags.StringVar(&a.request.Note, "note", "", noteUsage)
	flags.StringVar(&a.request.ExternalRef, "external-ref", "", "the upstream's own id for the effect")
	flags.Var(namesOf(&a.services), "service", "only the effects at the services with these `names`")
	completeFlag(command, "outcome", oneOf(ident.Committed.String(), ident.Failed.String()))
	completeFlag(command, "service", cluster.completeServices)
	requireFlags(command, "outcome", "note")
	command.RunE = a.run
	return command
}

func (a *amendCommand) run(command *cobra.Command, args []string) error {
	if command.Flags().Changed("service") && len(a.services) == 0 {
		return errors.New("--service is empty; name a service, or leave it out for all")
	}
	var rows *incident.Rows
	a.selection.readRows = func(source string, text []byte) (list *incident.List, err error) {
		rows, list, err = incident.ParseRows(source, text)
		return list, err
	}
	named, err := a.selection.read(command, a.cluster, args)
	if err != nil {
		return err
	}
	if len(args) == 3 {
		if _, err := ident.ParseCarrier(args[1]); err == nil && a.asking.dryRun {
			return errors.New("--dry-run goes with roots or a list, so nothing was amended")
		} else if err == nil {
			return a.amendOne(command, &apiv1.Receipt{Service: args[0], Carrier: args[1], Key: args[2]})
		}
	}
	c, set, err := findSelection(command, a.cluster, named)
	if err != nil {
		return err
	}
	if own := named.List.WithoutStandIns(set); len(own) < len(set) {
		set = own
		say(command.ErrOrStderr(), "The roots that had ended before a carrier's stop are left out, since their other "+
			"carriers are no part of this incident. Name such a root, or its ledger's rows, to amend it.")
	}
	for _, name := range a.services {
		if !slices.ContainsFunc(c.Map().Services, func(s *apiv1.Service) bool { return s.Name == name }) {
			return fmt.Errorf("this cluster has no service %q, so nothing was amended; check its spelling", name)
		}
	}
	unknown, err := incident.UnknownEffects(command.Context(), c, set, rows, a.request.Outcome)
	if err != nil {
		return fmt.Errorf("%w\nnothing was amended", err)
	}
	return a.amendAll(command, slices.DeleteFunc(unknown, func(r *apiv1.Receipt) bool {
		return len(a.services) > 0 && !slices.Contains(a.services, r.Service)
	}))
}

func (a *amendCommand) amend(command *cobra.Command, effect *apiv1.Receipt) (*apiv1.Receipt, error) {
	request := proto.CloneOf(a.request)
	request.Service, request.Carrier, request.Key = effect.Service, effect.Carrier, effect.Key
	return call(command.Context(), a.cluster, (*client.Client).AmendOutcome, request)
}

func (a *amendCommand) amendOne(command *cobra.Command, effect *apiv1.Receipt) error {
	amendment, err := a.amend(command, effect)
	if err != nil {
		return err
	}
	return a.output.print(command, amendment, func(w io.Writer) error { return writeReceipt(w, amendment, false) })
}

func (a *amendCommand) amendAll(command *cobra.Command, unknown []*apiv1.Receipt) error {
	switch {
	case len(unknown) == 0:
		return errors.New("none of these has an effect whose outcome is unknown, so nothing was amended")
	case len(unknown) > 1 && a.request.ExternalRef != "":
		return errors.New("--external-ref belongs to one effect; amend each by itself")
	}
	headings := []any{"SERVICE", "CARRIER", "KEY", "OPERATION", "OUTCOME"}
	addRow := func(rows *table, r *apiv1.Receipt) { rows.row(r.Service, r.Carrier, r.Key, r.Operation, r.Outcome) }
	question := fmt.Sprintf("Amend %s to %s, for good?", count(len(unknown), "effect"), a.request.Outcome)
	if proceed, err := confirmRows(command, a.output, a.asking, question, unknown, addRow, headings...); !proceed {
		return err
	}
	name := func(r *apiv1.Receipt) string { return fmt.Sprintf("%s %s %q", r.Service, r.Carrier, r.Key) }
	amendments, failure := doEach(unknown, name, func(r *apiv1.Receipt) (*apiv1.Receipt, error) {
		return a.amend(command, r)
	})
	return errors.Join(failure, printList(command, a.output, amendments, addRow, headings...))
}

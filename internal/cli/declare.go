package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/selector"
)

// What each declaration says.
const (
	finalStatusUsage    = "the upstream does no more for a request after answering with one of these statuses"
	notProcessedUsage   = "the upstream did nothing for a request that it answered with one of these statuses"
	notSentUsage        = "an intermediary sets this header to 1 in a 5xx only if it sent none of the request on"
	noEffectsUsage      = "calls that match change nothing at the upstream (repeatable)"
	readsUsage          = "reads change nothing at the upstream"
	finishedWithinUsage = "a request is delivered and finished within this long after its sender stopped"
)

// addDeclarationFlags adds the flags of a command that is about one service.
func addDeclarationFlags(command *cobra.Command, d *config.Declarations) {
	flags := command.Flags()
	flags.Func("final-status", "`500,202` declares that "+finalStatusUsage, func(list string) error {
		return addStatuses(&d.FinalStatuses, list)
	})
	flags.Func("not-processed-status", "`503,529` declares that "+notProcessedUsage, func(list string) error {
		return addStatuses(&d.NotProcessedStatuses, list)
	})
	flags.Var(namesOf(&d.NotSentHeaders), "not-sent-header", "`X-Not-Sent` declares that "+notSentUsage)
	flags.Var(listOf(&d.NoEffects), "no-effects", "a `PATTERN`, such as 'POST /chat/*', declares that "+noEffectsUsage)
	flags.BoolVar(&d.ReadsHaveNoEffects, "reads-have-no-effects", false, "declares that "+readsUsage)
	flags.Func("finished-within", "`30s` declares that "+finishedWithinUsage, func(text string) error {
		return setTime(d, text)
	})
}

func addStatuses(statuses *[]int32, list string) error {
	texts, err := selector.ParseNames(list)
	if err != nil {
		return err
	}
	for _, text := range texts {
		status, err := strconv.ParseInt(text, 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not a status; write numbers, such as 500,202", text)
		}
		*statuses = append(*statuses, int32(status))
	}
	return nil
}

func setTime(d *config.Declarations, text string) error {
	within, err := time.ParseDuration(text)
	if err != nil || within <= 0 || within > declared.MaxTime {
		return fmt.Errorf("%q is not a time of at most %v; write one with its unit, such as 30s",
			text, declared.MaxTime)
	}
	d.FinishedWithinMs = uint32((within + time.Millisecond - 1).Milliseconds())
	return nil
}

// devDeclarationFlags are dev's flags for declarations. Each value names its service.
type devDeclarationFlags struct {
	finalStatuses, notProcessed, notSent, noEffects, reads, times []string
}

func (f *devDeclarationFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.finalStatuses, "final-status", nil, "`NAME=500,202` declares that "+finalStatusUsage)
	flags.Var(namesOf(&f.reads), "reads-have-no-effects", "`NAME` declares that "+readsUsage)
	flags.StringArrayVar(&f.notProcessed, "not-processed-status", nil,
		"`NAME=503,529` declares that "+notProcessedUsage)
	flags.StringArrayVar(&f.notSent, "not-sent-header", nil, "`NAME=X-Not-Sent` declares that "+notSentUsage)
	flags.StringArrayVar(&f.noEffects, "no-effects", nil, "`NAME=PATTERN` declares that "+noEffectsUsage)
	flags.StringArrayVar(&f.times, "finished-within", nil, "`NAME=30s` declares that "+finishedWithinUsage)
}

func (f *devDeclarationFlags) addTo(spec *local.Spec) error {
	edit := func(change func(*config.Declarations, string) error) func(name, value string) error {
		return func(name, value string) error {
			at := slices.IndexFunc(spec.Services, func(s local.Service) bool { return s.Name == name })
			if at < 0 {
				return fmt.Errorf("%s is not one of the services; name it in --protect or --services too", name)
			}
			service := &spec.Services[at]
			if err := change(&service.Declarations, value); err != nil {
				return err
			}
			_, err := declared.For(service.External, service.Declarations.Proto())
			return err
		}
	}
	problems := []error{
		eachPair("--final-status", f.finalStatuses, edit(func(d *config.Declarations, list string) error {
			return addStatuses(&d.FinalStatuses, list)
		})),
		eachPair("--not-processed-status", f.notProcessed, edit(func(d *config.Declarations, list string) error {
			return addStatuses(&d.NotProcessedStatuses, list)
		})),
		eachPair("--not-sent-header", f.notSent, edit(func(d *config.Declarations, list string) error {
			return namesOf(&d.NotSentHeaders).Set(list)
		})),
		eachPair("--finished-within", f.times, edit(setTime)),
	}
	declareNoEffects := edit(func(d *config.Declarations, list string) error { return listOf(&d.NoEffects).Set(list) })
	for _, pair := range f.noEffects {
		problems = append(problems, eachPair("--no-effects", []string{pair}, declareNoEffects))
	}
	declareReads := edit(func(d *config.Declarations, _ string) error {
		d.ReadsHaveNoEffects = true
		return nil
	})
	for _, name := range f.reads {
		if err := declareReads(name, ""); err != nil {
			problems = append(problems, fmt.Errorf("--reads-have-no-effects: %w", err))
		}
	}
	return errors.Join(problems...)
}

func newDeclareCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var declarations config.Declarations
	var replace bool
	command := &cobra.Command{
		Use:   "declare NAME",
		Short: "Declare facts about an external service, so that revokes need not wait for a person",
		Long: `Declare facts about an external service's upstream, or with no flag show what is declared.

rootfence cannot check a declaration. If one is false, an effect may land after an acknowledgement.
The audit log has each change, and a certificate names each declaration that it relies on.
A new declaration also ends the open permits that it covers, but --not-processed-status and
--not-sent-header free none. One that is withdrawn is still relied on by the calls that are under way.

An intermediary can send 503 after it has delivered a request. So do not declare that status
not processed for an upstream that writes.`,
		Example: `  rootfence service declare crm --final-status 500 --reads-have-no-effects --finished-within 30s
  rootfence service declare llm --no-effects 'POST /chat/completions'
  rootfence service declare crm --replace     # withdraws all`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cluster.completeServiceFirst,
		RunE: func(command *cobra.Command, args []string) error {
			request := &apiv1.DeclareRequest{Service: args[0], Declarations: declarations.Proto(), Add: !replace}
			change, err := changeService(command.Context(), cluster, apiv1.ClusterClient.Declare, request)
			if err != nil {
				return err
			}
			services := change.Map.Services
			service := services[slices.IndexFunc(services, func(s *apiv1.Service) bool { return s.Name == args[0] })]
			return output.print(command, service, func(w io.Writer) error { return writeDeclarations(w, service) })
		},
	}
	addDeclarationFlags(command, &declarations)
	command.Flags().BoolVar(&replace, "replace", false, "withdraw every declaration that is not given here")
	return command
}

// writeDeclarations says what a service's owner has declared, and what each of the others would buy.
func writeDeclarations(w io.Writer, service *apiv1.Service) error {
	d := service.Declarations
	say(w, "Declared for %s: %s.", service.Name, declared.Spell(d))
	if !service.External {
		return nil
	}
	if declared.ReadsAreOld(d) {
		say(w, "A stdio MCP server's reads count as effects until --reads-have-no-effects is declared again, "+
			"which also says that they start no helper process.")
	}
	var offers [][2]any
	offer := func(missing bool, flag, buys string) {
		if missing {
			offers = append(offers, [2]any{indented{"  ", flag}, buys})
		}
	}
	offer(!declared.IsFinal(d, 500), "--final-status 500",
		"a 500 holds no revoke; true if nothing in between sends one")
	offer(!declared.IsFinal(d, declared.Accepted), "--final-status 202",
		"a 202 holds no revoke; true if it is the effect")
	offer(!d.GetReadsHaveNoEffects(), "--reads-have-no-effects", "a read is no effect, and its errors hold no revoke")
	offer(len(d.GetNoEffects()) == 0, "--no-effects PATTERN", "the same for other calls, such as a model's answer")
	offer(declared.Time(d) == 0, "--finished-within 30s", "a timeout, an error or a crash holds a revoke only so long")
	if len(offers) == 0 {
		return nil
	}
	say(w, "A call that may still land holds a revoke until a resolver or a person settles it.")
	say(w, "If one of these is true, declare it with `rootfence service declare %s`:", service.Name)
	rows := newTable(w, offers[0][0], offers[0][1])
	for _, o := range offers[1:] {
		rows.row(o[0], o[1])
	}
	return rows.flush()
}

// writeProxiesDeclarations is writeDeclarations for each reverse proxy of a new local cluster.
func writeProxiesDeclarations(w io.Writer, services []local.Service) error {
	for _, s := range services {
		if s.Handler != local.HandlerHTTP {
			continue
		}
		entry := &apiv1.Service{Name: s.Name, External: true, Declarations: s.Declarations.Proto()}
		if err := writeDeclarations(w, entry); err != nil {
			return err
		}
		say(w, "")
	}
	return nil
}

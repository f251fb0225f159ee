package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

func newTopCommand() *cobra.Command {
	request := &apiv1.GetTopRequest{}
	command := &cobra.Command{
		Use:   "top",
		Short: "List the busiest roots and carriers of the last minute",
		Long: `List the services, roots and carriers with the most effects or refusals in the last minute.
NOW is their rate a second in the last 5 s. The numbers are approximate, since a busy node keeps
only a sample of its calls. "rootfence root activity" has exact counts.`,
		Example: "  rootfence top\n  rootfence top --service payments --by refusals",
		Args:    cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		top, err := call(command.Context(), cluster, (*client.Client).GetTop, request)
		if err == nil && len(top.Services) == 0 {
			err = checkRootName(command.Context(), cluster, request.Root, "calls")
		}
		if err != nil {
			return err
		}
		if len(top.Unreachable) > 0 {
			defer say(command.ErrOrStderr(), "No counts came from %s, so the calls that were served there are missing.",
				strings.Join(top.Unreachable, ", "))
		}
		return output.print(command, top, func(w io.Writer) error { return printTop(w, top) })
	}
	flags := command.Flags()
	flags.Var((*onceFlag)(&request.Service), "service", "count only the calls to this `service`")
	flags.Var((*onceFlag)(&request.Root), "root", "count only the calls under the root with this `id`")
	flags.Var((*onceFlag)(&request.By), "by", "the `order`: effects, which is the default, or refusals")
	flags.Uint32Var(&request.Limit, "limit", 10, "the most rows in each list, up to 50")
	return command
}

func printTop(w io.Writer, top *apiv1.Top) error {
	if len(top.Services) == 0 {
		say(w, "No effect or refusal is in the nodes' samples of the last minute.")
		return nil
	}
	err := errors.Join(
		printTraffic(w, top.Services, func(t *apiv1.Traffic) []any { return []any{t.Services} }, "SERVICE"),
		printTraffic(w, top.Roots, func(t *apiv1.Traffic) []any { return []any{t.Root, t.Epoch, t.State} },
			"ROOT", "EPOCH", "STATE"),
		printTraffic(w, top.Carriers, func(t *apiv1.Traffic) []any { return []any{t.Carrier, t.Name, t.Services} },
			"CARRIER", "NAME", "SERVICES"))
	say(w, "The numbers are approximate, and of the last minute. NOW is the rate a second in the last 5 s.")
	say(w, "To stop one: rootfence suspend ROOT, rootfence revoke ROOT, or rootfence revoke --carrier CARRIER.")
	return err
}

func printTraffic(w io.Writer, list []*apiv1.Traffic, subject func(*apiv1.Traffic) []any, headings ...any) error {
	rows := newTable(w, append(headings, "EFFECTS", "NOW", "REFUSALS", "NOW", "REASONS")...)
	whole := func(n float64) int64 { return int64(math.Round(n)) }
	now := func(rates []float64) string { return fmt.Sprintf("%.1f/s", rates[len(rates)-1]) }
	for _, t := range list {
		reasons := slices.SortedFunc(maps.Keys(t.Reasons), func(a, b string) int {
			return cmp.Or(cmp.Compare(t.Reasons[b], t.Reasons[a]), cmp.Compare(a, b))
		})
		rows.row(append(subject(t),
			whole(t.Effects), now(t.EffectRates), whole(t.Refusals), now(t.RefusalRates), reasons)...)
	}
	defer fmt.Fprintln(w)
	return rows.flush()
}

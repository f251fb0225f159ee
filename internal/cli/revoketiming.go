package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

// A revoke that took explainAfter is explained, if the cluster says why within explainPatience.
const explainAfter, explainPatience = 250 * time.Millisecond, 250 * time.Millisecond

// explainWait names the longest step of the slowest revoke. It is only a note, so a failure leaves it out.
func explainWait(command *cobra.Command, c *client.Client, set incident.Epochs, waited time.Duration) {
	if waited < explainAfter || len(set) > incident.MaxTimings {
		return
	}
	ctx, cancel := context.WithTimeout(command.Context(), explainPatience)
	defer cancel()
	timings, _ := incident.Timings(ctx, c, set)
	if len(timings) == 0 || timings[0].Took() < explainAfter {
		return
	}
	slowest, byLength := timings[0], func(a, b *apiv1.RevokeStep) int { return cmp.Compare(a.Micros, b.Micros) }
	longest := slices.MaxFunc(slowest.Steps, byLength)
	say(command.ErrOrStderr(), "The revoke of %s took %s ms. Its longest step took %s ms, at %s: %s.", slowest.Root,
		millisText(slowest.Took()), millisText(timing.FromMicros(longest.Micros)), longest.Group, stepWords(longest))
}

func stepWords(s *apiv1.RevokeStep) string {
	if step, known := timing.RevokeStepNamed(s.Step); known {
		return step.Words()
	}
	return s.Step
}

func millisText(d time.Duration) string { return fmt.Sprintf("%.1f", d.Seconds()*1000) }

// printTimings is all that "revocation --timing" prints.
func printTimings(command *cobra.Command, output *outputFlags, c *client.Client, set incident.Epochs) error {
	if len(set) > incident.MaxTimings {
		return fmt.Errorf("--timing takes at most %d roots, not %d; name fewer", incident.MaxTimings, len(set))
	}
	ctx, cancel := context.WithTimeout(command.Context(), incident.CallTimeout)
	defer cancel()
	timings, err := incident.Timings(ctx, c, set)
	if err != nil {
		return err
	}
	told := messages[*apiv1.StreamedCertificate]{}
	for _, t := range timings {
		told = append(told, &apiv1.StreamedCertificate{Root: t.Root, Epoch: t.Epoch, Timing: t.RevokeTiming})
	}
	return output.print(command, map[string]any{"timings": told}, func(w io.Writer) error {
		if untimed := len(set) - len(timings); untimed > 0 {
			defer say(w, "No timing is known of %s. A shard's leader keeps those of the last revokes that it finished.",
				count(untimed, "root"))
		}
		rows := newTable(w, "ROOT", "EPOCH", "STEP", "AT", "MS")
		for _, t := range timings {
			for _, step := range t.Steps {
				rows.row(t.Root, t.Epoch, stepWords(step), step.Group, millisText(timing.FromMicros(step.Micros)))
			}
			rows.row(t.Root, t.Epoch, "all", "", millisText(t.Took()))
		}
		return rows.flush()
	})
}

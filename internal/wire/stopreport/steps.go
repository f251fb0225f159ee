package stopreport

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// commandsPerStep is how many commands of one kind a report spells out.
const commandsPerStep = 5

// NextSteps returns the commands that deal with what the set waits for, and with what it has not stopped.
// They name the cluster, unless that is empty.
func (report Report) NextSteps(cluster string) []*apiv1.NextStep {
	set := report.Epochs
	repair := &apiv1.NextStep{Purpose: "To see which nodes must come back"}
	follow := &apiv1.NextStep{Purpose: "To see how far it has come"}
	others := &apiv1.NextStep{Purpose: "To see the other revokes, under which a shared carrier may have a call open"}
	whole := &apiv1.NextStep{Purpose: "To see every part of the stop"}
	look := &apiv1.NextStep{Purpose: "To see the calls that may still land"}
	jobs := &apiv1.NextStep{
		Purpose: "If a proxy's API answers 202 for a job, have later calls followed to their end " +
			"(do not declare that 202 final; settle the calls that are open now)",
	}
	declare := &apiv1.NextStep{
		Purpose: "If the service's owner vouches for it, " +
			"a key with the role operator can end such calls, now and later",
	}
	settle := &apiv1.NextStep{
		Purpose: "Once the upstream shows a call's OUTCOME (committed, failed, or unknown --upstream-finished)",
	}
	abandon := &apiv1.NextStep{Purpose: "If nobody can tell (that revoke is then forced, never acknowledged)"}
	holders := &apiv1.NextStep{Purpose: "To see the other roots that hold carriers, and what revoking them would stop"}
	evidence := &apiv1.NextStep{Purpose: "To see every carrier"}
	add := func(step *apiv1.NextStep, command, operand string) {
		line := CommandLine(cluster, command, operand)
		if len(step.Commands) < commandsPerStep && !slices.Contains(step.Commands, line) {
			step.Commands = append(step.Commands, line)
		}
	}
	carriers, manyPermits := report.carriers(), len(permitWaits(set)) > NamedPermits
	for _, r := range set {
		if revocation.IsPending(r) && r.OpenPermits == 0 {
			add(follow, fmt.Sprint("revocation --epoch ", r.Epoch), r.Root)
		}
		for _, wait := range r.WaitingOn {
			if wait.Step == revocation.OtherParts {
				add(whole, "revoke --dry-run "+ShellQuote("--carrier="+wait.Carrier), "")
				continue
			}
			if wait.Step == "release" {
				add(others, "root list --state cut,fenced", "")
			}
			if wait.Step != "permit" {
				add(repair, "status", "")
				continue
			}
			if r.Suspension != nil {
				add(look, fmt.Sprint("root activity --epoch ", r.Epoch), r.Root)
			} else {
				add(look, "permit list --due", "")
			}
			if wait.WouldEnd == declared.FinalStatus(declared.Accepted) {
				add(jobs, "service set --job-url URL --job-field FIELD --job-committed STATUS", wait.Service)
			}
			if wait.WouldEnd != "" {
				add(declare, "service declare "+declarationFlag(wait.WouldEnd), wait.Service)
			}
			attempt := wait.AttemptId
			if manyPermits {
				attempt = "ATTEMPT..."
			}
			add(settle, "permit settle --outcome OUTCOME --note TEXT", attempt)
			add(abandon, "permit abandon --note TEXT", attempt)
		}
		for _, holder := range carriers.liveHolders(r) {
			add(holders, fmt.Sprint("revoke --dry-run --epoch ", holder.Epoch), holder.Root)
		}
		if hasSurvivors(r) {
			add(evidence, fmt.Sprint("certificate --epoch ", r.Epoch), r.Root)
		}
	}
	steps := []*apiv1.NextStep{jobs, repair, follow, whole, others, look, declare, settle, abandon, holders, evidence}
	return slices.DeleteFunc(steps, func(step *apiv1.NextStep) bool { return len(step.Commands) == 0 })
}

// declarationFlag returns the flag that makes a declaration, such as "final-status=500".
func declarationFlag(declaration string) string {
	if declaration == "finished-within" {
		return "--finished-within DURATION"
	}
	return ShellQuote("--" + declaration)
}

// CommandLine spells a command for the same cluster. The operand may be users' text, or empty. No key is repeated.
func CommandLine(cluster, command, operand string) string {
	line := "rootfence " + command
	if cluster != "" {
		line += " --cluster " + ShellQuote(cluster)
	}
	if strings.HasPrefix(operand, "-") {
		line += " --"
	}
	if operand != "" {
		line += " " + ShellQuote(operand)
	}
	return line
}

var plainWord = regexp.MustCompile(`^[\w./:-][\w./:=-]*$`)

// ShellQuote makes text one word of a POSIX shell's command, in characters that a terminal shows as they are.
func ShellQuote(text string) string {
	switch {
	case plainWord.MatchString(text):
		return text
	case certificate.Printable(text) == text:
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	// Every byte is an escape, so a shell without $'...' still sees one harmless word.
	var escapes strings.Builder
	for _, b := range []byte(text) {
		escapes.WriteString(`\` + strconv.FormatUint(uint64(b), 8))
	}
	return "$'" + escapes.String() + "'"
}

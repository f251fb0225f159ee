package cli

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// commandsPerStep is how many commands of one kind a report spells out.
const commandsPerStep = 5

func survivorCounts(rebound, indeterminate int) string {
	return revocation.Remainder(&apiv1.Revocation{Rebound: uint32(rebound), Indeterminate: uint32(indeterminate)})
}

// epochSet has the epochs that a report covers.
type epochSet map[incident.Ref]bool

func epochsOf(set incident.Epochs) epochSet {
	epochs := epochSet{}
	for _, r := range set.Where(func(r *apiv1.Revocation) bool { return !incident.IsLive(r) }) {
		epochs[incident.Ref{Root: r.Root, Epoch: r.Epoch}] = true
	}
	return epochs
}

func holderOf(s *apiv1.Survivor) incident.Ref {
	return incident.Ref{Root: s.ReboundTo, Epoch: s.ReboundToEpoch}
}

// survivorText describes one carrier. cut has other epochs that are known to be revoked.
func survivorText(s *apiv1.Survivor, cut epochSet) string {
	var findings []string
	if s.Bucket == string(certificate.Indeterminate) {
		findings = append(findings, "is indeterminate ("+s.Why+")")
	}
	if s.ReboundTo != "" {
		fate := "so this revoke does not stop it"
		if cut[holderOf(s)] {
			fate = "which is revoked too"
		}
		findings = append(findings, fmt.Sprintf("was rebound to %s/%d, %s", s.ReboundTo, s.ReboundToEpoch, fate))
	}
	return fmt.Sprintf("%s (%s) %s", s.Name, s.Carrier, strings.Join(findings, ", and "))
}

// survivorLines names every epoch that has rebound or indeterminate carriers, with the first of those.
func survivorLines(set incident.Epochs) (lines []string) {
	cut := epochsOf(set)
	for _, r := range set.Where(hasSurvivors) {
		lines = append(lines, incident.Name(r)+" has "+survivorCounts(int(r.Rebound), int(r.Indeterminate))+":")
		for _, survivor := range r.Survivors {
			lines = append(lines, "  "+survivorText(survivor, cut))
		}
		if unnamed := int(r.Rebound+r.Indeterminate) - len(r.Survivors); unnamed > 0 {
			lines = append(lines, fmt.Sprintf("  and %d more, which its certificate names", unnamed))
		}
	}
	return lines
}

func hasSurvivors(r *apiv1.Revocation) bool { return r.Rebound+r.Indeterminate > 0 }

// nextStep is something that an operator can do about a revoke. Words in capitals are theirs to fill in.
type nextStep struct {
	Purpose  string   `json:"purpose"`
	Commands []string `json:"commands"`
}

// nextSteps returns the commands that deal with what the set waits for, and with what it has not stopped.
func (f *clusterFlags) nextSteps(set incident.Epochs) []nextStep {
	repair := nextStep{Purpose: "To see which nodes must come back"}
	follow := nextStep{Purpose: "To see how far it has come"}
	others := nextStep{Purpose: "To see the other revokes, under which a shared carrier may have a call open"}
	look := nextStep{Purpose: "To see the calls that may still land"}
	jobs := nextStep{
		Purpose: "If a proxy's API answers 202 for a job, have later calls followed to their end " +
			"(do not declare that 202 final; settle the calls that are open now)",
	}
	declare := nextStep{
		Purpose: "If the service's owner vouches for it, " +
			"a key with the role operator can end such calls, now and later",
	}
	settle := nextStep{
		Purpose: "Once the upstream shows a call's OUTCOME (committed, failed, or unknown --upstream-finished)",
	}
	abandon := nextStep{Purpose: "If nobody can tell (that revoke is then forced, never acknowledged)"}
	holders := nextStep{Purpose: "To see the roots that carriers were rebound to, and what revoking them would stop"}
	evidence := nextStep{Purpose: "To see every carrier"}
	add := func(step *nextStep, command, operand string) {
		line := f.commandLine(command, operand)
		if len(step.Commands) < commandsPerStep && !slices.Contains(step.Commands, line) {
			step.Commands = append(step.Commands, line)
		}
	}
	cut, manyPermits := epochsOf(set), len(permitWaits(set)) > namedPermits
	for _, r := range set {
		if incident.IsPending(r) && r.OpenPermits == 0 {
			add(&follow, fmt.Sprint("revocation --epoch ", r.Epoch), r.Root)
		}
		for _, wait := range r.WaitingOn {
			if wait.Step == "release" {
				add(&others, "root list --state cut,fenced", "")
			}
			if wait.Step != "permit" {
				add(&repair, "status", "")
				continue
			}
			add(&look, "permit list --due", "")
			if wait.WouldEnd == declared.FinalStatus(declared.Accepted) {
				add(&jobs, "service set --job-url URL --job-field FIELD --job-committed STATUS", wait.Service)
			}
			if wait.WouldEnd != "" {
				add(&declare, "service declare "+declarationFlag(wait.WouldEnd), wait.Service)
			}
			attempt := wait.AttemptId
			if manyPermits {
				attempt = "ATTEMPT..."
			}
			add(&settle, "permit settle --outcome OUTCOME --note TEXT", attempt)
			add(&abandon, "permit abandon --note TEXT", attempt)
		}
		for _, survivor := range r.Survivors {
			if survivor.ReboundTo != "" && !cut[holderOf(survivor)] {
				add(&holders, fmt.Sprint("revoke --dry-run --epoch ", survivor.ReboundToEpoch), survivor.ReboundTo)
			}
		}
		if hasSurvivors(r) {
			add(&evidence, fmt.Sprint("certificate --epoch ", r.Epoch), r.Root)
		}
	}
	steps := []nextStep{jobs, repair, follow, others, look, declare, settle, abandon, holders, evidence}
	return slices.DeleteFunc(steps, func(step nextStep) bool { return len(step.Commands) == 0 })
}

// declarationFlag returns the flag that makes a declaration, such as "final-status=500".
func declarationFlag(declaration string) string {
	if declaration == "finished-within" {
		return "--finished-within DURATION"
	}
	return shellQuote("--" + declaration)
}

func writeAdvice(w io.Writer, steps []nextStep) {
	for _, step := range steps {
		say(w, "%s:", step.Purpose)
		for _, command := range step.Commands {
			say(w, "  %s", command)
		}
	}
}

// commandLine spells a command for the same cluster. The operand may be users' text, or empty. No key is repeated.
func (f *clusterFlags) commandLine(command, operand string) string {
	line := "rootfence " + command
	if f.cluster != "" {
		line += " --cluster " + shellQuote(f.cluster)
	}
	if strings.HasPrefix(operand, "-") {
		line += " --"
	}
	if operand != "" {
		line += " " + shellQuote(operand)
	}
	return line
}

var plainWord = regexp.MustCompile(`^[\w./:-][\w./:=-]*$`)

// shellQuote makes text one word of a POSIX shell's command, in characters that a terminal shows as they are.
func shellQuote(text string) string {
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

package cli

import (
	"fmt"
	"io"

	"github.com/rootfence/rootfence/certificate"
)

// verifyListed is how many of a bundle's certificates with survivors are named without --tree.
const verifyListed = 50

func (r *verifyResult) writeText(out io.Writer, tree bool) error {
	if r.Bundle != nil {
		writeBundleSummary(out, r.Bundle)
	} else {
		writeVerifyLine(out, "valid", "the signatures hold, and every bucket follows from the evidence")
	}
	if r.Ledger != nil {
		writeVerifyLine(out, "export", "%s", describeLedger(*r.Ledger))
	}
	if r.SealsChecked && r.Certificate.Incomplete != nil {
		writeVerifyLine(out, "sealed", "the seals' certificates list every sealed carrier; some may be indeterminate")
	} else if r.SealsChecked {
		writeVerifyLine(out, "sealed", "the seals' certificates settle every sealed carrier")
	}
	switch {
	case tree:
		return r.eachCertificate(func(c *certificate.Certificate) error {
			if r.Bundle != nil {
				fmt.Fprintln(out)
			}
			return c.WriteTree(out)
		})
	case r.Certificate != nil:
		return r.Certificate.WriteSummary(out)
	}
	return nil
}

func writeBundleSummary(out io.Writer, bundle *certificate.Bundle) {
	var rows certificate.LedgerReport
	var unsettled []certificate.Summary
	var quiescent, onPersonsWord, onDeclarations uint64
	for _, s := range bundle.Summaries {
		// These count certificates, since two of them may have the same outcome.
		onPersonsWord, onDeclarations = onPersonsWord+min(s.OnPersonsWord, 1), onDeclarations+min(s.OnDeclarations, 1)
		rows.Add(s.Ledger)
		if bundle.IsQuiescent(s) {
			quiescent++
		}
		if !bundle.IsQuiescent(s) || s.Counts.Rebound > 0 {
			unsettled = append(unsettled, s)
		}
	}
	writeVerifyLine(out, "valid", "the bundle holds exactly the certificates of its signed index, and each is valid")
	writeTitle(out, &bundle.Index)
	writeCompleteness(out, bundle)
	writeVerifyLine(out, "indexed", "%s for %s", bundle.Index.IssuedAt, bundle.Index.RequestedBy)
	writeVerifyLine(out, "verdict", "%d of %d quiescent", quiescent, len(bundle.Summaries)+len(bundle.Index.Pending))
	writeVerifyLine(out, "carriers", "%s", certificate.Total(bundle.Summaries))
	writeVerifyLine(out, "ledger", "%s", describeLedger(rows))
	if onPersonsWord+onDeclarations > 0 {
		writeVerifyLine(out, "stands on",
			"certificates with a person's word: %d; with a declaration or an attester's word: %d; --tree names them",
			onPersonsWord, onDeclarations)
	}
	for i, s := range unsettled {
		if i == verifyListed {
			writeVerifyLine(out, "look at", "%d more; --json lists them all", len(unsettled)-i)
			break
		}
		forced := ""
		if s.Forced {
			forced = ", forced"
		}
		writeVerifyLine(out, "look at", "%s/%d: %s%s (%s)", s.Root, s.Epoch, s.Verdict, forced, s.Counts)
	}
}

// writeTitle keeps a caller's title from lending an incident's name to a whole bundle of something else.
func writeTitle(out io.Writer, index *certificate.Index) {
	switch s := index.Selection; {
	case index.Incident == "":
	case s == nil || s.Kind == certificate.SelectionChosen || index.Incident == s.Reason:
		writeVerifyLine(out, "incident", "%s", index.Incident)
	default:
		writeVerifyLine(out, "title", "%q, in the words of %s", index.Incident, index.RequestedBy)
	}
}

// writeCompleteness says what the bundle stands for, and what it lacks of that.
func writeCompleteness(out io.Writer, bundle *certificate.Bundle) {
	index, s := &bundle.Index, bundle.Index.Selection
	switch {
	case s == nil:
		writeVerifyLine(out, "covers", "completeness not stated: the index is from before cluster version 6")
		return
	case s.Kind == certificate.SelectionChosen:
		writeVerifyLine(out, "covers", "a list chosen by %s, which is NOT known to be a whole incident; "+
			"ask for a bundle by --incident-id or --since", index.RequestedBy)
	case s.Kind == certificate.SelectionIncident:
		writeVerifyLine(out, "covers", "every epoch that %s revoked for %q (incident %s), as of %s",
			s.RevokedBy, s.Reason, s.IncidentID, index.IssuedAt)
	default:
		writeVerifyLine(out, "covers", "every epoch that a key or a provider revoked from %s until %s, as of %s",
			s.Period.Since, s.Period.Until, index.IssuedAt)
	}
	for _, gap := range s.Gaps {
		writeVerifyLine(out, "except", "any revoke from %s until %s, which a restore may have lost",
			gap.Since, gap.Until)
	}
	for i, e := range index.Pending {
		if i == verifyListed {
			writeVerifyLine(out, "pending", "%d more; --json lists them all", len(index.Pending)-i)
			break
		}
		writeVerifyLine(out, "pending", "%s/%d had no final certificate, so its effects may still land",
			e.Root, e.Epoch)
	}
}

func describeLedger(report certificate.LedgerReport) string {
	text := fmt.Sprintf("rows that match the signed digests: %d", report.Matched)
	if report.PartlyChecked > 0 {
		text += fmt.Sprintf("; of those, in the first format, whose %s are NOT checked: %d "+
			"(verify --strip FILE writes a copy without them)",
			certificate.UncheckedFields, report.PartlyChecked)
	}
	if report.Unsettled > 0 {
		text += fmt.Sprintf("; not checked, since the certificate is a seal's, provisional or incomplete: %d",
			report.Unsettled)
	}
	if report.OtherRoots > 0 {
		text += fmt.Sprintf("; not checked, since they are other roots': %d", report.OtherRoots)
	}
	return text
}

func writeVerifyLine(out io.Writer, label, format string, args ...any) {
	fmt.Fprintf(out, "%-10s %s\n", label, certificate.Printable(fmt.Sprintf(format, args...)))
}

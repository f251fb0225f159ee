package certificate

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"

	"github.com/rootfence/rootfence/ident"
)

// Printable makes one line of untrusted text safe for a terminal. It spells
// control characters, and invisible ones such as those that reverse the
// direction of text, as \uXXXX. Inside a JSON string that changes no value.
func Printable(text string) string {
	plain := 0
	for plain < len(text) && ' ' <= text[plain] && text[plain] <= '~' {
		plain++
	}
	if plain == len(text) {
		return text
	}
	var b strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			b.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&b, `\u%04x`, unit)
		}
	}
	return b.String()
}

// String describes the counts in one line, and leaves out empty buckets.
func (n Counts) String() string {
	var parts []string
	add := func(count int, bucket Bucket) {
		if count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, bucket))
		}
	}
	add(n.AcceptedBeforeCut, AcceptedBeforeCut)
	add(n.Rejected, Rejected)
	add(n.Rebound, Rebound)
	add(n.Indeterminate, Indeterminate)
	add(n.Sealed, "sealed")
	if len(parts) == 0 {
		return "none"
	}
	// An incomplete certificate counts no calls, however many its carriers made.
	if n == (Counts{Indeterminate: n.Indeterminate, Sealed: n.Sealed}) {
		return strings.Join(parts, ", ")
	}
	if n.Finished > 0 {
		parts[len(parts)-1] += fmt.Sprintf("; %d had finished", n.Finished)
	}
	return strings.Join(parts, ", ") + "; " + effects(n.Effects) + otherCalls(n.Refused, n.Read, n.NotProcessed)
}

// otherCalls continues a list with the calls that reached an upstream and are not effects.
func otherCalls(refused, read, notProcessed uint64) string {
	return counted(refused, "refused") + counted(read, "read") + counted(notProcessed, "not processed")
}

func counted(n uint64, what string) string {
	if n == 0 {
		return ""
	}
	return fmt.Sprintf(", %d %s", n, what)
}

// String describes what the settlements stand on, safely for a terminal.
func (g Ground) String() string {
	text := fmt.Sprintf("%d %s at %s", g.Count, g.Outcome, g.Service)
	declaration, attester, isAttested := strings.Cut(g.Declaration, ident.AttesterMark)
	if declaration != "" {
		text += ", on its owner's declaration: " + strings.TrimSuffix(declaration, " ")
	}
	if isAttested {
		text += ", on the word of " + attester + " that the holder had exited"
	}
	if g.Carrier != "" {
		text += fmt.Sprintf(", for carrier %s, on the word of %s: %s", g.Carrier, g.SettledBy, g.Note)
	} else if g.SettledBy != "" {
		text += fmt.Sprintf(", on the word of %s, whose other notes are in the audit log", g.SettledBy)
	}
	return Printable(text)
}

// String describes the amendment, safely for a terminal.
func (a Amendment) String() string {
	return Printable(fmt.Sprintf("attempt %s of carrier %s at %s to %s, on the word of %s: %s",
		a.AttemptID, a.Carrier, a.Service, a.Outcome, a.AmendedBy, a.Note))
}

// String describes what is waited for, safely for a terminal.
func (w Wait) String() string {
	switch w.Step {
	case "fence":
		return Printable("the fence at " + w.Service)
	case "permit":
		return Printable(fmt.Sprintf("permit %s of carrier %s at %s", w.AttemptID, w.Carrier, w.Service))
	case "release":
		return Printable("the release of carrier " + w.Carrier)
	default:
		return "the authority's acknowledgement"
	}
}

// finding describes the carrier's bucket and tally, safely for a terminal.
func (c *Carrier) finding() string {
	text := string(c.Bucket)
	if c.ReboundTo != "" {
		text += fmt.Sprintf(" to %s/%d", c.ReboundTo, c.ReboundToEpoch)
	}
	if c.Bucket == Rejected {
		text += ", made no effect"
	}
	if c.Accepted > 0 {
		text += ", " + effects(c.Accepted)
	}
	text += otherCalls(c.Refused, c.Read, c.NotProcessed)
	text += counted(c.Unknown, "unknown") + counted(c.Abandoned, "abandoned")
	if c.Ended != "" {
		text += ", " + string(c.Ended) + " earlier"
	}
	if c.Why != "" {
		text += " (" + c.Why + ")"
	}
	return Printable(text)
}

func effects(n uint64) string {
	if n == 1 {
		return "1 effect"
	}
	return fmt.Sprintf("%d effects", n)
}

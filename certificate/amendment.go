package certificate

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

// signedAmendments must have been signed by the service whose leaf they amend.
type signedAmendments struct {
	*leafv1.SignedLeaf
	service string
}

// addAmendments moves rows from unknown to the outcome that a person found. It changes no leaf.
func (ev *evidence) addAmendments(in *Input) error {
	if len(in.Amendments) == 0 && in.Revision == 0 && in.Follows == "" {
		return nil
	}
	follows, err := hex.DecodeString(in.Follows)
	namesAnother := err == nil && len(follows) == sha256.Size && in.Revision > 0
	if !namesAnother || len(in.Amendments) == 0 || !in.Final || in.Format == FirstFormat {
		return errors.New("an amended certificate is final, has amendments, and names the one that it follows")
	}
	for i, signed := range in.Amendments {
		if err := ev.addSignedAmendments(signed); err != nil {
			return fmt.Errorf("signed amendments %d: %w", i, err)
		}
	}
	return nil
}

func (ev *evidence) addSignedAmendments(signed *leafv1.SignedLeaf) error {
	body := new(leafv1.Amendments)
	if !decodeStrictly(signed, body) || signed.Batch != nil || len(body.Amendments) == 0 {
		return errors.New("they are malformed, or have an unknown or repeated field")
	}
	at := slices.IndexFunc(ev.leaves, func(l *leaf) bool { return l.Partition == body.Partition })
	if at < 0 || body.ClusterId != ev.cluster || body.Root != ev.root.Name() || body.Epoch != ev.root.Epoch() {
		return errors.New("they are about another cluster, epoch or partition")
	}
	l := ev.leaves[at]
	ev.signedAmendments = append(ev.signedAmendments, signedAmendments{signed, l.Service})
	for _, a := range body.Amendments {
		if err := ev.amend(l, a); err != nil {
			return err
		}
	}
	return nil
}

func (ev *evidence) amend(l *leaf, a *leafv1.Amendment) error {
	f, err := ev.reachingByID(l, a.Carrier)
	if err != nil {
		return err
	}
	row, outcome := ident.AcceptanceID(l.Partition, a.Sequence), ident.ParseOutcome(a.Outcome)
	found := outcome == ident.Failed || outcome.Accepted() && outcome != ident.Unknown && outcome != ident.Abandoned
	switch {
	case !found || a.AmendedBy == "":
		return fmt.Errorf("the amendment of row %.160q names no known outcome, or no person", row)
	case l.amended[a.Sequence] != nil:
		return fmt.Errorf("row %.160q is amended twice", row)
	case l.unamended[f] == 0:
		return fmt.Errorf("carrier %q has more amendments than unknown outcomes", f.Carrier)
	}
	l.amended[a.Sequence] = f
	l.unamended[f]--
	f.Unknown--
	if outcome != ident.Failed {
		*f.Of(outcome)++
	}
	if l.unamended[f] == 0 {
		f.unknownAt = slices.DeleteFunc(f.unknownAt, func(service string) bool { return service == l.Service })
	}
	ev.amendments = append(ev.amendments, Amendment{
		Row: row, Service: l.Service, Carrier: a.Carrier, AttemptID: a.AttemptId, Outcome: a.Outcome,
		AmendedBy: a.AmendedBy, Note: a.Note, AmendedAt: formatTime(a.TimeMs),
	})
	return nil
}

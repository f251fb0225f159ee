package incident

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
	"github.com/rootfence/rootfence/token"
)

// secrets finds tokens and API keys, also straight after a letter, as in an escaped line break.
// In a list, a token stands for the epoch that it was issued under.
var secrets = regexp.MustCompile(`(` + token.Prefix + `|rfk_)[\w.~-]{8,}[\w-]`)

// Redact leaves only the prefix of each token and API key in the text, even of one that is cut short.
func Redact(text string) string { return revocation.Reason(secrets.ReplaceAllString(text, "${1}…")) }

// secrets returns what looks like a token or a key. An id that the cluster gave is an id, whatever it looks like.
func (e entry) secrets() []string {
	if e.given || e.remark {
		return nil
	}
	return secrets.FindAllString(e.text, -1)
}

// readToken refuses a token of another cluster, whose root's id may mean another root in this one.
func (l *List) readToken(secret string) (ident.Carrier, error) {
	if !strings.HasPrefix(secret, token.Prefix) {
		return ident.Carrier{}, errors.New("this is an API key; find its name with `rootfence key list`, " +
			"end it with `rootfence key revoke NAME`, and name its roots with --issuer NAME")
	}
	leaked, err := token.Parse(secret)
	if err != nil {
		return ident.Carrier{}, errors.New("this token is cut short or altered; give it whole, or give its root's id")
	}
	if theirs := fmt.Sprintf("%x", leaked.Cluster); l.cluster != "" && theirs != l.cluster {
		return ident.Carrier{}, fmt.Errorf("this token is of the cluster %s; give that one as --cluster", theirs)
	}
	return leaked.Carrier, nil
}

func birthOf(c ident.Carrier) Ref { return Ref{c.Birth.Name(), c.Birth.Epoch()} }

// births returns the epoch of each token in the entry that can be read.
func (l *List) births(e entry) (refs []Ref) {
	for _, secret := range e.secrets() {
		if carrier, err := l.readToken(secret); err == nil {
			refs = append(refs, birthOf(carrier))
		}
	}
	return refs
}

// besideTokens returns the cells and words of a line that has tokens, which may be ids too.
func (l *List) besideTokens(e entry) (rest []unread) {
	if len(l.births(e)) == 0 {
		return nil
	}
	const cellEnds = separators + "\r\n"
	text := secrets.ReplaceAllString(e.text, "\n")
	for _, ends := range []string{cellEnds, cellEnds + ` "'=[]{}()`, cellEnds + ` "'=[]{}():`} {
		for cell := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(ends, r) }) {
			cause := fmt.Sprintf("beside a token, it has the root %.160q; "+
				"give that a line of its own, or take it out", cleanest(cell))
			rest = append(rest, unread{entry{line: e.line, text: cell}, cause})
		}
	}
	return rest
}

// CheckStopped says what the list, which may be nil, stands for beyond the report's epochs. goesOn has the tokens
// that another root keeps alive, and the roots that the list lacks. mayLand has the tokens that need only a wait.
func (l *List) CheckStopped(report stopreport.Report) (goesOn, mayLand error) {
	if l == nil {
		return nil, nil
	}
	births, shared := map[ident.Root]*apiv1.Revocation{}, map[string]*apiv1.SharedCarrier{}
	for _, r := range report.Epochs {
		births[keyOf(r)] = r
	}
	for _, c := range report.Shared {
		shared[c.Id] = c
	}
	failures, waits := []error{l.incomplete}, []error{}
	for _, carrier := range l.leaked {
		birth, c := births[carrier.Birth], shared[carrier.String()]
		if birth == nil || IsLive(birth) && birth.Suspension == nil {
			continue
		}
		if err := checkKeeper(carrier, birth, c, report.Whole); err != nil {
			failures = append(failures, err)
		} else if landing := stopreport.MayLand(c, birth); landing != "" {
			waits = append(waits, fmt.Errorf("the token of %s %s", carrier, landing))
		}
	}
	return errors.Join(failures...), errors.Join(waits...)
}

// checkKeeper gets nil for a carrier that the report does not list as shared.
func checkKeeper(carrier ident.Carrier, birth *apiv1.Revocation, shared *apiv1.SharedCarrier, whole bool) error {
	keeper := shared.GetKeeper()
	switch {
	// An archived epoch is no exception: its carriers have ended, but perhaps with a permit that was abandoned.
	case shared == nil && !whole && carrier.Ordinal > 0 && revocation.MayShare(birth):
		return fmt.Errorf("the token of %s may still act, or have a call land, since its root shares carriers with "+
			"others, and the cluster did not say which; see `rootfence status` and `rootfence root tree`", carrier)
	case keeper == nil, IsLive(birth) && !stopreport.Acts(shared):
		return nil
	}
	return fmt.Errorf("the token of %s %s, since that carrier was rebound; stop that root too",
		carrier, stopreport.Fate(keeper))
}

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

// secrets finds tokens and API keys. In a list, a token stands for the epoch that it was issued under.
var secrets = regexp.MustCompile(`\b(` + token.Prefix + `|rfk_)[\w.~-]{8,}[\w-]`)

// Redact leaves only the prefix of each token and API key in the text.
func Redact(text string) string { return secrets.ReplaceAllString(text, "${1}…") }

// checkTokens complains of each token of another cluster, whose root's id may mean another root in this one.
func (l *List) checkTokens(cluster string) {
	for _, e := range l.entries {
		leaked, err := token.Parse(secrets.FindString(e.text))
		if theirs := fmt.Sprintf("%x", leaked.Cluster); err == nil && !e.remark && theirs != cluster {
			l.complain(e.line, "this token is of the cluster %s; give that one as --cluster", theirs)
		}
	}
}

// CheckLeaked is that of the plan's list.
func (p *Plan) CheckLeaked(report stopreport.Report) error { return p.request.List.CheckLeaked(report) }

// CheckLeaked returns an error if the list, which may be nil, has a token whose own root is revoked or suspended,
// and whose carrier goes on under another.
func (l *List) CheckLeaked(report stopreport.Report) error {
	if l == nil {
		return nil
	}
	births, shared := map[ident.Root]*apiv1.Revocation{}, map[string]*apiv1.SharedCarrier{}
	for _, r := range report.Epochs {
		births[keyOf(r)] = r
	}
	for _, c := range report.Shared {
		shared[c.Id] = c
	}
	var failures []error
	for _, e := range l.entries {
		leaked, err := token.Parse(secrets.FindString(e.text))
		if birth := births[leaked.Carrier.Birth]; err == nil && !e.remark && birth != nil {
			failures = append(failures,
				checkStopped(leaked.Carrier, birth, shared[leaked.Carrier.String()], report.Whole))
		}
	}
	return errors.Join(failures...)
}

// checkStopped gets nil for a carrier that the report does not list as shared.
func checkStopped(carrier ident.Carrier, birth *apiv1.Revocation, shared *apiv1.SharedCarrier, whole bool) error {
	keeper := shared.GetKeeper()
	switch {
	// An epoch is archived only when all that were born under it have ended.
	case shared == nil && !whole && carrier.Ordinal > 0 && revocation.MayShare(birth) && !birth.Brief:
		return fmt.Errorf("the token of %s may still act, since its root shares carriers with others, "+
			"and the cluster did not say which; see `rootfence root tree`", carrier)
	case keeper == nil, IsLive(birth) && !stopreport.Acts(shared):
		return nil
	}
	return fmt.Errorf("the token of %s %s, since that carrier was rebound; stop that root too",
		carrier, stopreport.Fate(keeper))
}

func whySecretIsUnknown(secret string) string {
	if !strings.HasPrefix(secret, token.Prefix) {
		return "this is an API key; find its name with `rootfence key list`, " +
			"end it with `rootfence key revoke NAME`, and name its roots with --issuer NAME"
	}
	leaked, err := token.Parse(secret)
	if err != nil {
		return "this token is cut short or altered; give it whole, or give its root's id"
	}
	return fmt.Sprintf("this token is of %s, which the cluster does not have", leaked.Carrier.Birth)
}

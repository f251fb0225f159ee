package incident

import (
	"fmt"
	"regexp"
	"strings"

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

func whySecretIsUnknown(secret string) string {
	if !strings.HasPrefix(secret, token.Prefix) {
		return "this is an API key; find its name with `rootfence key list`, end it with `rootfence key revoke NAME`, " +
			"and name its roots with --issuer NAME"
	}
	leaked, err := token.Parse(secret)
	if err != nil {
		return "this token is cut short or altered; give it whole, or give its root's id"
	}
	return fmt.Sprintf("this token is of %s, which the cluster does not have", leaked.Carrier.Birth)
}

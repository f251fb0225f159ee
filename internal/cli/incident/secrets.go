package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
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

// CheckLeaked returns an error if the list has a token whose carrier was rebound, and so may still act.
func (p *Plan) CheckLeaked(ctx context.Context, c *client.Client) error {
	if p.request.List == nil {
		return nil
	}
	var failures []error
	for _, e := range p.request.List.entries {
		leaked, err := token.Parse(secrets.FindString(e.text))
		if err != nil || e.remark {
			continue
		}
		at := slices.IndexFunc(p.Epochs, func(r *apiv1.Revocation) bool { return keyOf(r) == leaked.Carrier.Birth })
		if at >= 0 {
			failures = append(failures, checkStopped(ctx, c, leaked.Carrier.String(), p.Epochs[at]))
		}
	}
	return errors.Join(failures...)
}

// checkStopped follows a carrier from root to root, through their certificates.
func checkStopped(ctx context.Context, c *client.Client, carrier string, holder *apiv1.Revocation) error {
	for holder.Rebound+holder.Indeterminate > 0 && IsFinal(holder) {
		envelope, err := fetchEnvelope(ctx, c, holder)
		if err != nil {
			return err
		}
		next, err := reboundTo(envelope, carrier)
		if err != nil || next.Root == "" {
			return err
		}
		if holder, err = Patiently(ctx, c.GetRevocation, next); err != nil {
			return err
		}
		if IsLive(holder) {
			return fmt.Errorf("the token of %s still acts, since that carrier was rebound to %s; revoke that root too",
				carrier, Name(holder))
		}
	}
	return nil
}

// reboundTo reads a certificate without verifying it: it only decides a warning, and there may be no trust file.
func reboundTo(envelope []byte, carrier string) (*apiv1.RootEpoch, error) {
	var signed struct{ Payload []byte }
	var statement struct {
		Predicate struct{ Carriers []certificate.Carrier }
	}
	if err := cmp.Or(json.Unmarshal(envelope, &signed), json.Unmarshal(signed.Payload, &statement)); err != nil {
		return nil, err
	}
	for _, c := range statement.Predicate.Carriers {
		if c.ID == carrier {
			return &apiv1.RootEpoch{Root: c.ReboundTo, Epoch: c.ReboundToEpoch}, nil
		}
	}
	return &apiv1.RootEpoch{}, nil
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

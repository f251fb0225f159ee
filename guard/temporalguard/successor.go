package temporalguard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"go.temporal.io/sdk/temporal"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// An activity stops with the root that it was born under, also if its workflow was rebound. Its next attempt then
// gets a new carrier, but only if the final certificate shows that the old one did nothing that would be done again.

var errNotFinal = reason.Unavailable.Errorf("its certificate is not final yet")

// successor returns the carrier that has taken the place of an activity's, or else that one.
// With an error it returns the last that it came to, which is safe, since a carrier that was replaced cannot act.
func (f *Fence) successor(ctx context.Context, workflow, name, carrier string) (string, error) {
	for {
		parsed, err := token.Parse(carrier)
		if err != nil {
			return carrier, err
		}
		root := parsed.Carrier.Birth
		if cut, err := f.isCut(ctx, root); !cut {
			return carrier, err
		}
		// A workflow that has ended is refused a new name.
		nextName := fmt.Sprintf("%s after %s/%d", name, root.Name(), root.Epoch())
		next, err := f.spawn(ctx, workflow, nextName, activityKind)
		if err != nil {
			return carrier, err
		}
		if idle, err := f.didNothing(ctx, parsed); !idle {
			return carrier, err
		}
		carrier = next
	}
}

// didNothing reports whether the final certificate of the carrier's first root shows it as idle.
func (f *Fence) didNothing(ctx context.Context, carrier token.Token) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	root := carrier.Carrier.Birth
	found, err := f.client.GetCertificate(ctx, &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()})
	if err != nil {
		return false, err
	} else if !found.Final {
		return false, errNotFinal
	}
	return certifiedIdle(found.Envelope, carrier.Carrier.String())
}

// certifiedIdle reports whether the carrier and all its descendants are rejected, and were held by no other root.
// A certificate says nothing of what a shared carrier did or spawned under another.
func certifiedIdle(certificate, carrier string) (bool, error) {
	var envelope struct{ Payload []byte }
	var statement struct {
		Predicate struct {
			Carriers []struct {
				ID, Parent, Bucket string
				Shared             bool
			}
		}
	}
	err := errors.Join(json.Unmarshal([]byte(certificate), &envelope), json.Unmarshal(envelope.Payload, &statement))
	if err != nil {
		return false, fmt.Errorf("reading a certificate: %w", err)
	}
	// A parent comes before its children.
	family := map[string]bool{}
	for _, c := range statement.Predicate.Carriers {
		if c.ID == carrier || family[c.Parent] {
			if family[c.ID] = true; c.Bucket != "rejected" || c.Shared {
				return false, nil
			}
		}
	}
	return len(family) > 0, nil
}

// afterRevoke returns the failure of an attempt that met REVOKED. It is retryable if another may get a new carrier.
func (f *Fence) afterRevoke(ctx context.Context, workflow string, c *carrier, met error) error {
	next, err := f.successor(ctx, workflow, c.name, c.token)
	switch {
	case errors.Is(err, reason.Suspended):
		return endRetries(err)
	case next != c.token || mayPass(err):
		return temporal.NewApplicationError(met.Error()+"; it is tried again, since its workflow may have been rebound",
			string(reason.Revoked))
	}
	return endRetries(met)
}

// mayPass reports a failure to get the cluster's answer.
func mayPass(err error) bool {
	r := reason.Of(err)
	return r != reason.Suspended && (r.Temporary() || r.Uncertain())
}

package httpguard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
)

const (
	// resolveHeader names the attempt. It is a header that the proxy strips, so that
	// agents cannot use a resolver that lies under the upstream's base URL.
	resolveHeader   = "Rootfence-Resolve"
	resolverVersion = 1

	// keylessScope marks the permit of a call with no key, and startedRef one that keeps a 202 as its answer.
	// Neither takes an answer from the resolver.
	keylessScope = "no key"
	startedRef   = "202 Accepted"
	// jobScope marks a permit that was admitted with no resolver, so the upstream may have no record of its attempt.
	jobScope = "job only"
	// placeMark comes between those scopes and the digest of an upstream that an operator has set.
	placeMark = "@"
)

// voidScope tells a later resolver how the permit may be decided, whatever has been set since.
func (r *rules) voidScope(keyless bool) string {
	switch {
	case r.resolver == nil && r.jobs != nil:
		return jobScope + r.place
	case keyless:
		return keylessScope + r.place
	}
	return r.place
}

// IsResting implements guard.Resting.
func (l *liveRules) IsResting() bool {
	r, err := l.current()
	return err != nil || r.resolver == nil && r.jobs == nil
}

// Resolve implements guard.Resolver.
func (l *liveRules) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	r, err := l.current()
	if err != nil {
		return guard.Resolution{}, err
	}
	scope, _, _ := strings.Cut(attempt.VoidScope, placeMark)
	if attempt.VoidScope != scope+r.place {
		return guard.Resolution{}, errors.New("the request went to another upstream than the service has now, " +
			"which cannot tell what became of it; set that upstream again, or settle the permit")
	}
	attempt.VoidScope = scope
	if path, isJob := strings.CutPrefix(attempt.ExternalRef, externalref.Job); isJob && r.jobs != nil {
		outcome, err := r.followJob(ctx, path)
		return guard.Resolution{Outcome: outcome}, err
	}
	if r.resolver == nil || scope == jobScope {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	return r.resolver.Resolve(ctx, attempt)
}

// resolver asks an endpoint of the upstream's to find an attempt or else void it.
type resolver struct {
	endpoint *outbound.Upstream
	// credential is the upstream's, which a found answer may quote.
	credential *outbound.Credential
}

// finding is the endpoint's answer. With "committed" or "refused", the other fields give the answer that was lost.
type finding struct {
	Outcome     string `json:"outcome"`
	Status      int    `json:"status"`
	ContentType string `json:"contentType"`
	Body        string `json:"body"`
}

func (r *resolver) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	found, err := r.ask(ctx, attempt)
	if err != nil {
		return guard.Resolution{}, err
	}
	resolution := guard.Resolution{Outcome: ident.ParseOutcome(found.Outcome)}
	if attempt.HolderState == "alive" && resolution.Outcome != ident.Failed {
		// Its holder still waits for the end of the answer, which is better proof that the handler has finished.
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	if attempt.VoidScope == keylessScope || strings.HasPrefix(attempt.ExternalRef, startedRef) {
		return resolution, nil
	}
	if resolution.Outcome == ident.Committed || resolution.Outcome == ident.Refused && found.Status != 0 {
		lost := answer{
			status: cmp.Or(found.Status, http.StatusOK), header: http.Header{}, body: spool.Of([]byte(found.Body)),
		}
		if found.ContentType != "" {
			lost.header.Set("Content-Type", found.ContentType)
		}
		lost.withheld = r.credential.MaskSecrets(lost.body.Head())
		resolution.Result.Body = lost.kept()
	}
	return resolution, nil
}

func (r *resolver) ask(ctx context.Context, attempt guard.Attempt) (found finding, err error) {
	question, err := json.Marshal(map[string]any{
		"version": resolverVersion, "carrier": attempt.Carrier.String(),
		"key": attempt.Key, "operation": attempt.Operation,
	})
	if err != nil {
		return found, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.endpoint.URL.String(), bytes.NewReader(question))
	if err != nil {
		return found, err
	}
	request.Header.Set(resolveHeader, attempt.ID)
	request.Header.Set("Content-Type", "application/json")
	response, err := r.endpoint.RoundTrip(request)
	if err != nil {
		return found, err
	}
	defer response.Body.Close()
	body, _, err := outbound.ReadAnswer(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || json.Unmarshal(body, &found) != nil) {
		err = fmt.Errorf(`the resolver's answer, with status %d, decides nothing; it must be 200 with {"outcome": …}`,
			response.StatusCode)
	}
	return found, err
}

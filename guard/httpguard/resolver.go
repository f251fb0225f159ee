package httpguard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/ident"
)

const (
	// resolveHeader names the attempt. It is a header that the proxy strips, so that
	// agents cannot use a resolver that lies under the upstream's base URL.
	resolveHeader   = "Rootfence-Resolve"
	resolverVersion = 1
)

// resolver asks an endpoint of the upstream's to find an attempt or else void it.
type resolver struct {
	endpoint *outbound.Upstream
	// credential is the upstream's, which a found answer may quote.
	credential *outbound.Credential
	// listsHaveChanged says that a found answer's request may have been admitted under earlier lists of headers.
	listsHaveChanged bool
}

// finding is the endpoint's answer. With "committed" or "refused", the other fields give the answer that was lost.
type finding struct {
	Outcome     string `json:"outcome"`
	Status      int    `json:"status"`
	ContentType string `json:"contentType"`
	Body        string `json:"body"`
	// Finished is the resolver's declaration that it finds a request only once its handler has made its last write.
	// It says nothing about a job.
	Finished bool `json:"finished"`
	// JobURL is where the status of the request's job is. NoJob says that it started none, or that its job has ended.
	JobURL string `json:"jobUrl"`
	NoJob  bool   `json:"noJob"`
}

// mustAwaitHolder reports that a finding does not count yet, since the attempt's holder may be reading the answer.
// Some resolvers find a request at its first write, so the end of the answer is better proof that it has finished.
// A resolver that declares otherwise waits only a moment, so that replays get the real answer if there is one.
// See journal/finished-findings.md.
func (f finding) mustAwaitHolder(attempt guard.Attempt) bool {
	switch outcome := ident.ParseOutcome(f.Outcome); {
	case attempt.HolderState != ident.HolderAlive, outcome == ident.Failed:
		return false
	case outcome == ident.Committed, outcome == ident.Refused:
		return !f.Finished || !attempt.Quiet
	}
	return true
}

// outcome is the resolver's word, unless the same answer would have left the outcome in doubt had it arrived.
func (f finding) outcome(attempt guard.Attempt) ident.Outcome {
	said, kind := ident.ParseOutcome(f.Outcome), guard.KindOfStatus(f.Status)
	if said != ident.Committed && said != ident.Refused {
		return said
	}
	arrived := guard.Classify(guard.Observation{Kind: kind, Status: f.Status, Read: isRead(attempt)}, nil)
	if arrived.Outcome == ident.Unknown || said == ident.Refused && kind == guard.DoubtfulFailure {
		return ident.Unknown
	}
	return said
}

// resolution returns what a finding means if no job runs. With needsAnswer, replays get the answer that it has.
func (r *resolver) resolution(found finding, attempt guard.Attempt, to addressee, needsAnswer bool) guard.Resolution {
	if found.mustAwaitHolder(attempt) {
		return guard.Resolution{Outcome: ident.Open}
	}
	resolution := guard.Resolution{Outcome: found.outcome(attempt)}
	switch said := ident.ParseOutcome(found.Outcome); {
	case !needsAnswer:
	case said == ident.Refused && guard.KindOfStatus(found.Status) == guard.SendAgain:
		// Had this answer arrived, it would have freed the key. A replay of a 307 would not even have its location.
		resolution.Outcome = ident.NotProcessed
	case said == ident.Committed, said == ident.Refused:
		resolution.Result.Body = r.kept(found, to)
	}
	return resolution
}

// kept returns what a receipt keeps of a found answer, or nil if a replay could be wrong or show a secret.
func (r *resolver) kept(found finding, to addressee) []byte {
	lost := answer{status: found.Status, header: http.Header{}, body: spool.Of([]byte(found.Body))}
	if r.listsHaveChanged {
		lost.listChanges = unknownChanges
	}
	if found.ContentType != "" {
		lost.header.Set("Content-Type", found.ContentType)
	}
	// The API may have been asked for a wider range than the agent's, and a finding does not say which bytes it has.
	isPart := found.Status == http.StatusPartialContent || to.ranged && found.Status < http.StatusMultipleChoices
	// JSON carries only text. Other bytes, such as a compressed body's, arrive as replacement characters.
	isMangled := strings.ContainsRune(found.Body, utf8.RuneError)
	if found.Status == 0 || isPart || isMangled || needsDecoding(lost.header) {
		return nil
	}
	lost.withheld = cmp.Or(r.credential.MaskSecrets(lost.body.Head()), r.credential.For(nil).MaskHeader(lost.header),
		r.credential.CheckMasksAll())
	return lost.kept()
}

// ask asks with the tenant's headers.
func (r *resolver) ask(ctx context.Context, attempt guard.Attempt, tenant http.Header) (found finding, err error) {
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
	request.Header = tenant
	request.Header.Set(resolveHeader, attempt.ID)
	request.Header.Set("Content-Type", "application/json")
	response, err := r.endpoint.RoundTrip(request)
	if err != nil {
		return found, err
	}
	defer response.Body.Close()
	body, _, err := outbound.ReadAnswer(response.Body)
	// An endpoint could mean by "not_processed" that the request has not arrived yet.
	if err == nil && (response.StatusCode != http.StatusOK || json.Unmarshal(body, &found) != nil ||
		ident.ParseOutcome(found.Outcome) == ident.NotProcessed) {
		err = fmt.Errorf(`the resolver's answer, with status %d, decides nothing; it must be 200 with {"outcome": …}`,
			response.StatusCode)
	}
	return found, err
}

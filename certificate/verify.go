package certificate

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/ident"
)

// Verify checks a certificate against a cluster's public keys. It checks the
// authority's signature and the sinks', derives the statement anew from the
// evidence in it, and requires that to be the statement that was signed.
//
// A valid certificate is not always a quiescent one: look at its Verdict.
func Verify(envelope []byte, trust *Trust) (*Certificate, error) {
	c, err := verify(envelope, trust)
	if err != nil {
		return nil, fmt.Errorf("invalid certificate: %w", err)
	}
	return c, nil
}

func verify(envelope []byte, trust *Trust) (*Certificate, error) {
	var claimed statement
	trust, err := trust.open(envelope, statementPayloadType, &claimed, MaxSize)
	if err != nil {
		return nil, err
	}
	if err := trust.checkCluster(claimed.Predicate.Cluster); err != nil {
		return nil, err
	}
	derived, err := claimed.deriveAgain()
	if err != nil {
		return nil, err
	}
	for _, l := range derived.Predicate.evidence.leaves {
		if err := trust.verifyLeaf(l); err != nil {
			return nil, fmt.Errorf("the leaf of partition %.160q: %w", l.Partition, err)
		}
	}
	for _, a := range derived.Predicate.evidence.signedAmendments {
		if err := trust.verify(a.service, a.KeyId, preAuth(amendmentsType, a.Body), a.Signature); err != nil {
			return nil, fmt.Errorf("the amendments of %.160q: %w", a.service, err)
		}
	}
	return agreed(&claimed, derived)
}

// ReadUnverified returns what a certificate says, with the finding for each carrier.
// It checks no signature, so anybody may have written it. To rely on a certificate, call Verify.
func ReadUnverified(data []byte) (*Certificate, error) {
	var e envelope
	var claimed statement
	if err := json.Unmarshal(data, &e); err != nil {
		return nil, fmt.Errorf("not a DSSE envelope: %w", err)
	}
	if err := decodeJSON(e.Payload, MaxSize, &claimed); err != nil {
		return nil, fmt.Errorf("not a certificate: %w", err)
	}
	derived, err := claimed.deriveAgain()
	if err != nil {
		return nil, err
	}
	return agreed(&claimed, derived)
}

// deriveAgain returns the statement that follows from the evidence in s.
func (s *statement) deriveAgain() (*statement, error) {
	format := slices.Index(predicateTypes, s.PredicateType)
	if isStop := s.PredicateType == stopPredicateType; isStop != (s.Predicate.Stop != nil) {
		return nil, errors.New("its type and its content disagree on whether it is the certificate of a stop")
	} else if isStop {
		format = int(SecondFormat)
	}
	if s.Type != statementType || format < 0 {
		return nil, fmt.Errorf("it is a %.160q of %.160q, and this program reads only %q and the formats before it",
			s.Type, s.PredicateType, predicateTypes[PackedFormat])
	}
	in, err := s.Predicate.input(Format(format))
	if err != nil {
		return nil, err
	}
	return derive(in)
}

// agreed returns the derived certificate, if the claimed one says the same.
func agreed(claimed, derived *statement) (*Certificate, error) {
	if c := &claimed.Predicate; derived.Predicate.Manifest != nil {
		if c.Scopes != nil || c.Carriers != nil {
			return nil, errors.New("it has scopes or carriers beside its packed manifest")
		}
		c.Scopes, c.Carriers = derived.Predicate.Scopes, derived.Predicate.Carriers
	}
	if err := compare(claimed, derived); err != nil {
		return nil, err
	}
	derived.Predicate.Manifest = nil
	return &derived.Predicate, nil
}

// input returns the evidence that a certificate holds, and none of its findings.
func (c *Certificate) input(format Format) (*Input, error) {
	root, err := parseRoot(c.Root, c.Epoch)
	if err != nil {
		return nil, err
	}
	in := &Input{
		Cluster: c.Cluster, Root: root, Issuer: c.Issuer, Labels: c.Labels, RevokedBy: c.RevokedBy, Reason: c.Reason,
		RevokedAtMs: parseTime(c.RevokedAt), CertifiedAtMs: parseTime(c.CertifiedAt),
		Shard: c.Cut.Authority.Group, CutIndex: c.Cut.Authority.Index, CutTerm: c.Cut.Authority.Term,
		Format: format, Releases: make([]Release, len(c.Releases)),
		Services: c.Services, Layouts: c.Layouts, Final: c.Final, Revision: c.Revision, Follows: c.Follows,
		Incomplete: c.Incomplete,
	}
	in.Observed, in.Stop, in.Endings, in.Seals = c.Observed, c.Stop, c.Endings, c.Seals
	if in.Manifest, err = c.entries(root, format); err != nil {
		return nil, err
	}
	for i := range c.Releases {
		if in.Releases[i], err = c.Releases[i].release(); err != nil {
			return nil, err
		}
	}
	for i := range c.Leaves {
		in.Leaves = append(in.Leaves, c.Leaves[i].signed())
	}
	for i := range c.SignedAmendments {
		in.Amendments = append(in.Amendments, c.SignedAmendments[i].signed())
	}
	return in, nil
}

func (c *Certificate) entries(root ident.Root, format Format) (entries []Entry, err error) {
	if format == PackedFormat {
		return c.Manifest.entries(root, c.Services, c.Seals.set())
	}
	entries = make([]Entry, len(c.Carriers))
	for i := range c.Carriers {
		if entries[i], err = c.Carriers[i].entry(c.Scopes); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (c *Carrier) entry(scopes [][]string) (e Entry, err error) {
	if c.Scope < 0 || c.Scope >= len(scopes) {
		return e, fmt.Errorf("carrier %.160q has scope %d, which is not listed", c.ID, c.Scope)
	}
	e = Entry{Name: c.Name, Kind: c.Kind, Services: scopes[c.Scope], Shared: c.Shared}
	e.Carrier, err = ident.ParseCarrier(c.ID)
	if err == nil && c.Parent != "" {
		e.Parent, err = ident.ParseCarrier(c.Parent)
	}
	return e, err
}

func (r *ReleaseRecord) release() (release Release, err error) {
	release.Abandoned = r.Abandoned
	release.Carrier, err = ident.ParseCarrier(r.Carrier)
	if err == nil && r.HeldBy != "" {
		release.HeldBy, err = parseRoot(r.HeldBy, r.HeldByEpoch)
	}
	return release, err
}

func parseRoot(name string, epoch uint32) (ident.Root, error) {
	if name == "" || len(name) > ident.MaxRootName || epoch == 0 {
		return "", fmt.Errorf("%.160q with epoch %d names no root", name, epoch)
	}
	return ident.NewRoot(name, epoch), nil
}

// parseTime returns zero for a malformed time, which then differs from the derived one.
func parseTime(text string) int64 {
	t, err := time.Parse(timeLayout, text)
	if err != nil {
		return 0
	}
	return t.UnixMilli()
}

// compare goes through the fields by reflection, so that none can be left unchecked.
func compare(claimed, derived *statement) error {
	for i, want := range derived.Predicate.Carriers {
		if got := claimed.Predicate.Carriers[i]; got != want {
			return fmt.Errorf("carrier %q is listed as %s, but the evidence makes it %s",
				want.ID, got.finding(), want.finding())
		}
	}
	got, want := reflect.ValueOf(&claimed.Predicate).Elem(), reflect.ValueOf(&derived.Predicate).Elem()
	for i := range got.NumField() {
		field := got.Type().Field(i)
		if field.IsExported() && !reflect.DeepEqual(got.Field(i).Interface(), want.Field(i).Interface()) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			return fmt.Errorf("its field %q does not follow from the evidence", name)
		}
	}
	if claimed.Subject != derived.Subject {
		return fmt.Errorf("its subject is not the manifest of %q", derived.Subject[0].Name)
	}
	return nil
}

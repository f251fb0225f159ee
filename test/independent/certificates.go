package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// readCertificate asks any node once for the newest, and returns the envelope if it is final.
func (s *story) readCertificate(ctx context.Context, e *epoch) (envelope string, err error) {
	return s.fetchCertificate(ctx, e, "GetCertificate", e.ref())
}

func (s *story) fetchCertificate(ctx context.Context, e *epoch, method string, request proto.Message) (string, error) {
	sent, reply := now(), &apiv1.GetCertificateResponse{}
	if err := s.askAuthority(ctx, method, request, reply); err != nil {
		return "", err
	}
	return s.noteCertificate(e, sent, reply)
}

// streamCertificates asks until all the epochs are cut, and returns when all are final.
func (s *story) streamCertificates(ctx context.Context, epochs []*epoch) {
	s.persist(ctx, "streaming the certificates of "+s.name, func() (bool, error) {
		sent, taken := now(), map[*epoch]bool{}
		refs := s.orderExactly(epochs...).request.Roots
		err := s.client.Certificates(ctx, refs, func(c *apiv1.StreamedCertificate) error {
			var e *epoch
			s.locked(func() {
				if e = s.epoch(c.Root, c.Epoch); taken[e] || !slices.Contains(epochs, e) {
					s.flag(streamsAreExact, "a stream of %v had %s/%d, after %v", epochs, c.Root, c.Epoch, taken)
					e = nil
				}
				taken[e] = true
			})
			if e == nil {
				return nil
			}
			s.count(streamedCount, 1)
			_, err := s.noteCertificate(e, sent,
				&apiv1.GetCertificateResponse{Envelope: string(c.Envelope), Final: true, Revision: c.Revision})
			return err
		})
		if err == nil && len(taken) < len(epochs) {
			s.flag(streamsAreExact, "a stream of %v ended after %v", epochs, taken)
		}
		return err == nil, err
	})
}

func (s *story) noteCertificate(e *epoch, sent instant, reply *apiv1.GetCertificateResponse) (string, error) {
	got := now()
	// A rotation adds keys to the file.
	var keys trust
	if err := readJSON(s.cluster.File.TrustFile, &keys); err != nil {
		return "", err
	}
	c, err := keys.open(reply.Envelope)
	if err != nil || c.Root != e.root || c.Epoch != e.number || c.Final != reply.Final ||
		c.Revision != reply.Revision || c.isStop() != e.isStop() || !s.mayHaveEnded(e, c) {
		s.flag(certificatesVerify, "%s: %v: %+v", e, err, c)
		return reply.Envelope, nil
	}
	c.got = got
	seen, envelope := sighting{sent, got, stageCut}, ""
	if c.Forced {
		seen.stage, envelope = stageForced, reply.Envelope
	} else if c.Final {
		seen.stage, envelope = stageAcknowledged, reply.Envelope
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e.sightings = append(e.sightings, seen)
	if c.Revision == 0 {
		e.certificates = append(e.certificates, c)
	} else {
		e.revisions = append(e.revisions, c)
	}
	return envelope, nil
}

// mayHaveEnded checks who a certificate says has revoked the epoch, and why.
func (s *story) mayHaveEnded(e *epoch, c *statement) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	actors := map[string]string{"": "operator", finished: "(itself)", expired: "(expiry)"}
	return c.Reason == cmp.Or(e.reason, revokeReason) && c.RevokedBy == actors[e.reason]
}

func (s *story) finalCertificate(ctx context.Context, e *epoch) (envelope string) {
	s.persist(ctx, "certifying "+e.String(), func() (done bool, err error) {
		envelope, err = s.readCertificate(ctx, e)
		return envelope != "", err
	})
	return envelope
}

// newest returns the final certificate of the highest revision that was read.
func (e *epoch) newest() *statement {
	newest := e.final()
	for _, s := range e.revisions {
		if newest == nil || s.Revision > newest.Revision {
			newest = s
		}
	}
	return newest
}

// readRevisions reads each certificate that the newest one follows.
func (s *story) readRevisions(ctx context.Context, e *epoch) {
	if len(e.revisions) == 0 {
		return
	}
	for revision := range e.newest().Revision {
		request := &apiv1.GetCertificateRevisionRequest{Root: e.root, Epoch: e.number, Revision: revision}
		s.insist(ctx, "reading a revision of "+e.String(), func() error {
			_, err := s.fetchCertificate(ctx, e, "GetCertificateRevision", request)
			return err
		})
	}
}

// runVerifier gives `rootfence verify` the true ledger, and then one with each field of a row changed in turn.
func (s *story) runVerifier(e *epoch, envelope string) error {
	want := 3
	if newest := e.newest(); newest != nil && newest.Verdict == "quiescent" {
		want = 0
	}
	status, output, err := s.verify(e, envelope, e.ledger)
	if err == nil && status != want {
		s.flag(certificatesVerify, "rootfence verify exits %d for %s, not %d: %s", status, e, want, output)
	}
	s.count("certificates and ledgers given to rootfence verify", 1)
	if err != nil || len(e.ledger) == 0 || len(e.ledger) > 5000 {
		return err
	}
	at := s.random.below(len(e.ledger))
	for fields, i := e.ledger[at].ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		rows := slices.Clone(e.ledger)
		rows[at] = changeField(rows[at], fields.Get(i))
		if status, _, err = s.verify(e, envelope, rows); err != nil {
			return err
		} else if status != 1 {
			s.flag(exportsAreCovered, "rootfence verify exits %d with another %s in %v",
				status, fields.Get(i).Name(), rows[at])
		}
		s.count(changedFieldsCount, 1)
	}
	return nil
}

func changeField(row *apiv1.Receipt, field protoreflect.FieldDescriptor) *apiv1.Receipt {
	changed := proto.CloneOf(row)
	var value any
	switch old := row.ProtoReflect().Get(field).Interface().(type) {
	case string:
		value = "1" + old
	case []byte:
		value = []byte{1}
		if len(old) > 0 {
			value = append([]byte{^old[0]}, old[1:]...)
		}
	case uint32:
		value = old + 1
	case int64:
		value = old + 1
	}
	changed.ProtoReflect().Set(field, protoreflect.ValueOf(value))
	return changed
}

func (s *story) verify(e *epoch, envelope string, ledger []*apiv1.Receipt) (status int, output []byte, err error) {
	var rows []byte
	for _, r := range ledger {
		line, err := protojson.Marshal(r)
		if err != nil {
			return 0, nil, err
		}
		rows = append(append(rows, line...), '\n')
	}
	path := filepath.Join(s.dir, strings.ReplaceAll(e.String(), "/", "-"))
	certificate, export := path+".dsse.json", path+".jsonl"
	err = errors.Join(os.WriteFile(certificate, []byte(envelope), 0o600), os.WriteFile(export, rows, 0o600))
	if err != nil {
		return 0, nil, err
	}
	command := exec.Command(s.binary, "verify", certificate, "--trust", s.cluster.File.TrustFile, "--ledger", export)
	output, _ = command.CombinedOutput() // The status says it, and is -1 if it could not start.
	return command.ProcessState.ExitCode(), output, nil
}

// checkSize certifies the root whose size the manual states, and judges it like any other.
func (s *site) checkSize(ctx context.Context) error {
	const carriers, reached, limit = 300, 12, 100_000
	spec := local.Spec{Shards: 1, Partitions: 1, Colocate: true}
	for i := range reached {
		spec.Services = append(spec.Services, local.Service{Name: fmt.Sprint("service-", i), Handler: "generic"})
	}
	if err := s.start(ctx, spec); err != nil {
		return err
	}
	st := s.newStory(0)
	e := st.create(ctx, "sample", "first")
	err := each(make([]int, carriers), func(int) error {
		if c := st.spawn(ctx, st.plan(e, nil)); c != nil {
			for _, l := range c.routes {
				st.commit(ctx, l, st.newKey(l), 0)
			}
		}
		return ctx.Err()
	})
	st.revoke(ctx, st.order(e))
	if err := errors.Join(err, s.cutPower(ctx), st.readEvidence(ctx, 1)); err != nil {
		return err
	}
	size := len(st.finalCertificate(ctx, e))
	if size > limit || len(e.ledger) != carriers*reached {
		s.flag(certificatesAreSmall, "the certificate has %d bytes, for %d effects", size, len(e.ledger))
	}
	s.count("bytes in the certificate of 300 carriers at 12 services", size)
	judge(&st.history, nil, s.findings)
	return nil
}

package control

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// An upstream may quote any secret that it was ever sent, so each of a service's proxies and gateways must mask them
// all. The control group records a fingerprint of each, and never its text. So a proxy that has lost a text can tell.
// See journal/upstream-secret-fingerprints.md.

const (
	// maxUpstreamSecrets is how far former secrets and temporary keys fill a service's record.
	// Before cluster version 7 it bounds the whole record.
	maxUpstreamSecrets = 24
	// maxOffered bounds the fingerprints of one request.
	maxOffered      = 512
	fingerprintSize = 16
)

func findUpstreamSecrets(state *pb.ControlState, service string) *pb.UpstreamSecrets {
	return find(state.UpstreamSecrets, func(s *pb.UpstreamSecrets) bool { return s.Service == service })
}

func hasFingerprint(list [][]byte, one []byte) bool {
	return slices.ContainsFunc(list, func(other []byte) bool { return bytes.Equal(other, one) })
}

func checkFingerprints(offered [][]byte, most int) error {
	if slices.ContainsFunc(offered, func(f []byte) bool { return len(f) != fingerprintSize }) {
		return reason.Invalid.Errorf("a fingerprint has another length; send %d bytes", fingerprintSize)
	}
	return limits.Count("fingerprints", len(offered), most)
}

// OnlyAsks reports a note that records nothing.
func OnlyAsks(r *apiv1.NoteSecretsRequest) bool {
	return r.GetOnlyConfirm() || r.GetAccessTokens() != nil && len(r.AccessTokens.Next) == 0
}

// NoteSecrets returns the answer to a note. That holds only once the record which it returns, unless that is nil,
// has replaced the service's.
func NoteSecrets(
	state *pb.ControlState, note *pb.NoteSecrets,
) (*apiv1.NoteSecretsResponse, *pb.UpstreamSecrets, error) {
	record, r := findUpstreamSecrets(state, note.Service), note.Request
	salt := record.GetSalt()
	if len(salt) == 0 {
		salt = new(sha256.Sum256(fmt.Appendf(nil, "upstream secrets %s %s", state.Map.ClusterId, note.Service)))[:]
	}
	answer := &apiv1.NoteSecretsResponse{Salt: salt}
	answer.ClusterVersion, answer.HasAccessTokens = servedVersion(state), len(record.GetAccessTokens()) > 0
	answer.SiblingsHaveTokens = siblingsHaveTokens(state, note.Service)
	if !bytes.Equal(r.GetSalt(), salt) {
		return answer, nil, nil
	}
	offered := slices.Concat(r.InUse, r.Former, r.Public)
	if err := checkFingerprints(offered, maxOffered); err != nil {
		return nil, nil, err
	}
	recorded := record.GetFingerprints()
	for _, f := range recorded {
		// Edges and gateways of release 0.6.0 may run at any cluster version.
		if !hasFingerprint(offered, f) && (r.OffersDoubtful || !hasFingerprint(record.Doubtful, f)) {
			answer.Missing++
		}
	}
	// A caller that lacks one will send nothing, so its own secret must not stop those that serve.
	var changed *pb.UpstreamSecrets
	next := withSecrets(record, r)
	answer.Full = len(next) > max(limits.UpstreamSecrets, len(recorded))
	if answer.Missing == 0 && !answer.Full && !slices.EqualFunc(next, recorded, bytes.Equal) {
		changed = &pb.UpstreamSecrets{
			Service: note.Service, Fingerprints: next, FormersEnded: record.GetFormersEnded(), Salt: salt,
			AccessTokens: record.GetAccessTokens(),
		}
		changed.Doubtful = doubtfulOf(next, record, r)
		recorded = next
	}
	answer.Recorded = slices.DeleteFunc(offered, func(f []byte) bool { return !hasFingerprint(recorded, f) })
	return answer, changed, nil
}

// doubtfulOf returns those of a record's next fingerprints that were first recorded as headers in doubt.
func doubtfulOf(next [][]byte, record *pb.UpstreamSecrets, r *apiv1.NoteSecretsRequest) [][]byte {
	return slices.DeleteFunc(slices.Clone(next), func(f []byte) bool {
		if hasFingerprint(record.GetFingerprints(), f) {
			return !hasFingerprint(record.Doubtful, f)
		}
		return !hasFingerprint(r.Doubtful, f)
	})
}

// withSecrets returns a record's fingerprints with those of a request.
func withSecrets(record *pb.UpstreamSecrets, r *apiv1.NoteSecretsRequest) (next [][]byte) {
	recorded := record.GetFingerprints()
	candidates := recorded
	added := slices.DeleteFunc(slices.Clone(r.InUse), func(f []byte) bool { return hasFingerprint(recorded, f) })
	if len(added) > 0 {
		candidates = slices.Concat(r.InUse, recorded)
	}
	room := max(maxUpstreamSecrets, len(r.InUse), len(recorded))
	if !r.Temporary {
		room = max(room, len(recorded)+len(added))
	}
	if !record.GetFormersEnded() {
		candidates = slices.Concat(candidates, r.Former)
	}
	for _, f := range candidates {
		if len(next) < room && !hasFingerprint(next, f) {
			next = append(next, f)
		}
	}
	return next
}

func (r *role) answerNote(
	state *pb.ControlState, note *pb.NoteSecrets,
) (*apiv1.NoteSecretsResponse, *pb.UpstreamSecrets, error) {
	if note.Request.GetAccessTokens() != nil {
		return noteAccessTokens(state, note, r.leader.WallTime())
	}
	return NoteSecrets(state, note)
}

func (r *role) noteSecrets(note *pb.NoteSecrets, reply replica.Answer[*apiv1.NoteSecretsResponse]) {
	if OnlyAsks(note.Request) {
		r.leader.Read(func() {
			answer, _, err := r.answerNote(r.proposed, note)
			reply(&apiv1.NoteSecretsResponse{
				Salt: answer.GetSalt(), Missing: answer.GetMissing(),
				AloneWithTokens: answer.GetAloneWithTokens(), SiblingTokens: answer.GetSiblingTokens(),
				SiblingsAreTraced: answer.GetSiblingsAreTraced(), ReleasedTokens: answer.GetReleasedTokens(),
			}, err)
		})
		return
	}
	d := &draft{ControlState: proto.CloneOf(r.proposed)}
	// On old disks, a fingerprint may be forgotten.
	if d.service(note.Service) == nil || r.leader.Suspect() {
		reply(nil, reason.Unavailable.Errorf("the control group cannot record a secret yet; try again"))
		return
	}
	answer, changed, err := r.answerNote(d.ControlState, note)
	entry := &pb.ControlEntry{}
	if changed != nil {
		d.setUpstreamSecrets(changed)
		d.Version++
		if err = r.checkRoom(d.ControlState); err == nil {
			entry.State, r.proposed = d.ControlState, d.ControlState
		}
	}
	if err != nil {
		reply(nil, err)
		return
	}
	r.propose(entry, func() { reply(answer, nil) })
}

func (d *draft) setUpstreamSecrets(record *pb.UpstreamSecrets) {
	isOld := func(s *pb.UpstreamSecrets) bool { return s.Service == record.Service }
	d.UpstreamSecrets = append(slices.DeleteFunc(d.UpstreamSecrets, isOld), record)
}

// endSecrets empties a service's record of secrets. Its proxies and gateways then record again those that they send.
// An OAuth token may still be valid, so its trace stays for other services until it expires.
func (d *draft) endSecrets(name string) (*apiv1.AuditEvent, error) {
	if !d.service(name).GetExternal() {
		return nil, reason.NotFound.Errorf("no external service is named %.60q; `rootfence status` lists them", name)
	}
	record := findUpstreamSecrets(d.ControlState, name)
	count := len(record.GetFingerprints()) + countUnreleased(record.GetAccessTokens())
	if record.GetFormersEnded() && count == 0 {
		return nil, nil //nolint:nilnil // The change has been made.
	}
	next := &pb.UpstreamSecrets{Service: name, FormersEnded: true, Salt: record.GetSalt()}
	next.AccessTokens = released(record.GetAccessTokens())
	d.setUpstreamSecrets(next)
	return &apiv1.AuditEvent{Action: "end-secrets", Target: name, Detail: fmt.Sprintf("%d were recorded", count)}, nil
}

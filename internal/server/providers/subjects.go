package providers

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

const (
	maxLabels = 64
	// allSessions is the id by which Keycloak names every session of a person.
	allSessions = "ALL"
)

// subject is an identifier of RFC 9493, or a complex subject of Shared Signals.
type subject struct {
	Format string `json:"format"`
	// SubjectType is the name of Format in earlier drafts.
	SubjectType string `json:"subject_type"`

	Email       string     `json:"email"`
	Issuer      string     `json:"iss"`
	Subject     string     `json:"sub"`
	ID          string     `json:"id"`
	Identifiers []*subject `json:"identifiers"`

	User    *subject `json:"user"`
	Session *subject `json:"session"`
}

// add takes the labels of the subjects' roots, of which a root needs only one. Subjects may be nil.
// If oneSession is set, a subject that names a session spares the person's others.
func (s *signal) add(p *apiv1.Provider, oneSession bool, subjects ...*subject) {
	for _, who := range subjects {
		if who == nil {
			continue
		}
		said, _ := json.Marshal(who) // It has only texts.
		s.named, s.said = true, fmt.Appendf(s.said, "%s", said)
		if who.User == nil && who.Session == nil {
			// An opaque id alone may be either.
			s.labels = append(s.labels, who.identify(p.Issuer, p.EmailLabel, p.SubjectLabel, p.SessionLabel)...)
			continue
		}
		ofUser := who.User.identify(p.Issuer, p.EmailLabel, p.SubjectLabel)
		ofSession := who.Session.identify(p.Issuer, "", p.SessionLabel)
		ofSession = slices.DeleteFunc(ofSession, func(l *pb.SubjectLabel) bool {
			return strings.EqualFold(l.Value, allSessions)
		})
		if oneSession && len(ofSession) > 0 {
			for _, l := range ofUser {
				l.Unless = p.SessionLabel // A root that names no session may be of this one.
			}
		} else if len(ofUser) == 0 {
			s.lacksPerson = true
		}
		s.labels = slices.Concat(s.labels, ofUser, ofSession)
	}
}

func (s *signal) checkSubject() error {
	switch {
	case !s.named:
		return refuse(http.StatusBadRequest, invalidRequest, "there is no sub_id; name the subject in it")
	case len(s.labels) == 0 || len(s.labels) > maxLabels:
		return refuse(http.StatusUnprocessableEntity, invalidRequest, "the subject cannot be matched to roots; "+
			"send a few of an email, an opaque id or an iss_sub of this issuer, for which the provider's settings "+
			"name a label")
	}
	return nil
}

// identify takes the names of the label for an address and of those for an id. Any may be empty, and s may be nil.
func (s *subject) identify(issuer, emailLabel string, idLabels ...string) (labels []*pb.SubjectLabel) {
	if s == nil {
		return nil
	}
	var id string
	format := cmp.Or(s.Format, s.SubjectType)
	if format == "email" || format == "id_token_claims" {
		labels = append(labels, &pb.SubjectLabel{Name: emailLabel, Value: s.Email, IgnoreCase: true})
	}
	switch format {
	case "opaque":
		id = s.ID
	case "iss_sub", "iss-sub", "id_token_claims":
		// Another issuer may give the same id to another person.
		if strings.TrimSuffix(s.Issuer, "/") == strings.TrimSuffix(issuer, "/") {
			id = s.Subject
		}
	case "aliases":
		for _, alias := range s.Identifiers {
			labels = append(labels, alias.identify(issuer, emailLabel, idLabels...)...)
		}
	}
	for _, name := range idLabels {
		labels = append(labels, &pb.SubjectLabel{Name: name, Value: id})
	}
	return slices.DeleteFunc(labels, func(l *pb.SubjectLabel) bool { return l.Name == "" || l.Value == "" })
}

// reason is for the certificates. The provider's words come last, and are shortened to fit.
func (s *signal) reason() string {
	text := fmt.Sprintf("%.60s of %.100s (event %.100s)", s.kind, s.labels[0].Value, s.id)
	if s.note != "" {
		text += ": " + revocation.Reason(s.note)
	}
	text = strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
	return strings.ToValidUTF8(text[:min(len(text), limits.Reason)], "")
}

package providers

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const maxAliases = 16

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

// labels returns the labels of the subject's roots. A root needs only one of them. The subject may be nil.
func (s *subject) labels(p *apiv1.Provider) ([]*pb.SubjectLabel, error) {
	if s == nil {
		return nil, refuse(http.StatusBadRequest, invalidRequest, "there is no sub_id; name the subject in it")
	}
	var labels []*pb.SubjectLabel
	if s.User == nil && s.Session == nil {
		// An opaque id alone may be either.
		labels = s.identify(p.Issuer, p.EmailLabel, p.SubjectLabel, p.SessionLabel)
	} else {
		labels = s.Session.identify(p.Issuer, "", p.SessionLabel)
		ofUser := s.User.identify(p.Issuer, p.EmailLabel, p.SubjectLabel)
		for _, l := range ofUser {
			if len(labels) > 0 {
				// The person's other sessions go on. A root that names none may be of this one.
				l.Unless = p.SessionLabel
			}
		}
		labels = append(labels, ofUser...)
	}
	if len(labels) == 0 || len(labels) > maxAliases {
		return nil, refuse(http.StatusUnprocessableEntity, invalidRequest, "the subject cannot be matched to roots; "+
			"send up to %d of an email, an opaque id or an iss_sub of this issuer, for which the provider's settings "+
			"name a label", maxAliases)
	}
	return labels, nil
}

// identify takes the names of the label for an address and of those for an id. Any may be empty, and s may be nil.
func (s *subject) identify(issuer, emailLabel string, idLabels ...string) (labels []*pb.SubjectLabel) {
	if s == nil {
		return nil
	}
	var id string
	switch cmp.Or(s.Format, s.SubjectType) {
	case "email":
		labels = append(labels, &pb.SubjectLabel{Name: emailLabel, Value: s.Email, IgnoreCase: true})
	case "opaque":
		id = s.ID
	case "iss_sub", "iss-sub":
		// Another issuer may give the same id to another person.
		if s.Issuer == issuer {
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
		text += ": " + s.note
	}
	text = strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
	return strings.ToValidUTF8(text[:min(len(text), limits.Reason)], "")
}

package certificate

import (
	"errors"
	"fmt"
)

// SelectionKind says who listed an index's epochs, and by what rule.
type SelectionKind string

const (
	// SelectionChosen is a list that the caller made. It may leave out any epoch.
	SelectionChosen SelectionKind = "chosen"
	// SelectionIncident has every epoch that one key revoked for one reason, with no pause of over an hour.
	SelectionIncident SelectionKind = "incident"
	// SelectionPeriod has every epoch that any key or provider revoked in a period.
	SelectionPeriod SelectionKind = "period"
)

// Selection is the authority's word on which epochs an index stands for. Its times are RFC 3339.
type Selection struct {
	Kind SelectionKind `json:"kind"`
	// IncidentID, RevokedBy and Reason are an incident's, from the audit log.
	IncidentID string `json:"incidentId,omitempty"`
	RevokedBy  string `json:"revokedBy,omitempty"`
	Reason     string `json:"reason,omitempty"`
	// Period is a period's.
	Period *Period `json:"period,omitempty"`
	// Shards says how much of each shard's audit log the list was made from. A chosen list has none.
	Shards []ShardPosition `json:"shards,omitempty"`
	// Gaps has the times whose revokes a restore may have lost, as far as they could belong to the selection.
	Gaps []Period `json:"gaps,omitempty"`
}

// Period is the time from Since to just before Until.
type Period struct {
	Since string `json:"since"`
	Until string `json:"until"`
}

// ShardPosition is how many events a shard's audit log had.
type ShardPosition struct {
	Shard  string `json:"shard"`
	Events uint64 `json:"events"`
}

// PendingEntry is a selected epoch that had no final certificate yet.
type PendingEntry struct {
	Root  string `json:"root"`
	Epoch uint32 `json:"epoch"`
}

// Completeness says whether a bundle has a certificate for every epoch that it stands for.
type Completeness string

const (
	// CompletenessWhole means that the authority listed the epochs, and that each has its certificate.
	CompletenessWhole Completeness = "whole"
	// CompletenessPending means that the authority listed the epochs, and that some had no final certificate.
	CompletenessPending Completeness = "pending"
	// CompletenessGaps means that a restore may have lost revokes that belong to the selection.
	CompletenessGaps Completeness = "gaps"
	// CompletenessChosen means that the caller listed the epochs.
	CompletenessChosen Completeness = "chosen"
	// CompletenessNotStated is that of an index of the first version.
	CompletenessNotStated Completeness = "not-stated"
)

// Completeness follows from the index's selection and pending epochs.
func (x *Index) Completeness() Completeness {
	switch {
	case x.Selection == nil:
		return CompletenessNotStated
	case x.Selection.Kind == SelectionChosen:
		return CompletenessChosen
	case len(x.Selection.Gaps) > 0:
		return CompletenessGaps
	case len(x.Pending) > 0:
		return CompletenessPending
	}
	return CompletenessWhole
}

// isListedByAuthority is false for a chosen list, and for an index that does not say.
func (s *Selection) isListedByAuthority() bool { return s != nil && s.Kind != SelectionChosen }

func (s *Selection) check() error {
	switch s.Kind {
	case SelectionChosen, SelectionIncident, SelectionPeriod:
	default:
		return fmt.Errorf("its selection is of the kind %.40q, which is for a newer verifier", s.Kind)
	}
	if (s.Kind == SelectionIncident) != (s.IncidentID != "") || (s.Kind == SelectionPeriod) != (s.Period != nil) ||
		s.isListedByAuthority() != (len(s.Shards) > 0) {
		return errors.New("its selection lacks a field that its kind needs, or has one of another kind")
	}
	return nil
}

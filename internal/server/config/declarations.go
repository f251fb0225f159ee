package config

import (
	"fmt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
)

// Declarations are what a service's owner states about its upstream when the service is made.
// The cluster map has the current ones.
type Declarations struct {
	FinalStatuses        []int32  `json:"finalStatuses,omitempty"`
	ReadsHaveNoEffects   bool     `json:"readsHaveNoEffects,omitzero"`
	FinishedWithinMs     uint32   `json:"finishedWithinMs,omitzero"`
	NotProcessedStatuses []int32  `json:"notProcessedStatuses,omitempty"`
	NoEffects            []string `json:"noEffects,omitempty"`
	NotSentHeaders       []string `json:"notSentHeaders,omitempty"`
}

// Proto returns them as they travel, unchecked.
func (d Declarations) Proto() *apiv1.Declarations {
	return &apiv1.Declarations{
		FinalStatuses: d.FinalStatuses, ReadsHaveNoEffects: d.ReadsHaveNoEffects, FinishedWithinMs: d.FinishedWithinMs,
		NotProcessedStatuses: d.NotProcessedStatuses, NoEffects: d.NoEffects, NotSentHeaders: d.NotSentHeaders,
	}
}

// Entry returns the service as the cluster map lists it.
func (s ServiceDescription) Entry() (*apiv1.Service, error) {
	declarations, err := declared.For(s.External, s.Declarations.Proto())
	if err != nil {
		err = fmt.Errorf("the declarations of %q: %w", s.Name, err)
	}
	return &apiv1.Service{Name: s.Name, External: s.External, Declarations: declarations}, err
}

package relay

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// CheckServices returns the services sorted and distinct, in the same memory, if all of them exist.
func CheckServices(m *topology.Map, services []string) ([]string, error) {
	if len(services) == 0 {
		return nil, reason.Invalid.Errorf("services is empty; name at least one service")
	}
	if err := limits.Count("services", len(services), limits.ServicesPerRoot); err != nil {
		return nil, err
	}
	for _, service := range services {
		if m.Partitions(service) == nil {
			return nil, UnknownService(service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services), nil
}

// CheckAnswers refuses a reply that lacks an answer for each item of its request.
func CheckAnswers(group *topology.Group, got, want int) error {
	if got != want {
		return reason.OutcomeUnknown.Errorf(
			"%s gave %d answers to %d requests; check that all nodes run the same version", group.Name, got, want)
	}
	return nil
}

// Slab returns n new values for the price of two allocations.
func Slab[T any](n int) []*T {
	values, pointers := make([]T, n), make([]*T, n)
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}

package authorityapi

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func checkRoot(name string) error { return limits.Text("root", name, limits.RootName) }

// checkLabels refuses empty values, which a selector could not tell from a missing label.
func checkLabels(labels map[string]string) error {
	if err := limits.Count("labels", len(labels), limits.LabelsPerRoot); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if err := limits.Text("a label's name", name, limits.Label); err != nil {
			return err
		}
		if err := limits.Text("the value of the label "+name, labels[name], limits.Label); err != nil {
			return err
		}
	}
	return nil
}

func checkSelector(labels map[string]string, issuer string) error {
	return cmp.Or(checkLabels(labels), limits.OptionalText("issuer", issuer, limits.Label))
}

// scope returns the services sorted and distinct, in the same memory, if all of them exist.
func scope(m *topology.Map, services []string) ([]string, error) {
	if len(services) == 0 {
		return nil, reason.Invalid.Errorf("services is empty; name at least one service")
	}
	if err := limits.Count("services", len(services), limits.ServicesPerRoot); err != nil {
		return nil, err
	}
	for _, service := range services {
		if m.Partitions(service) == nil {
			return nil, relay.UnknownService(service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services), nil
}

// distinct drops repeats, and keeps the order.
func distinct[T comparable](values []T) []T {
	if len(values) < 2 {
		return values
	}
	seen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(v T) bool {
		repeat := seen[v]
		seen[v] = true
		return repeat
	})
}

package authorityapi

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/limits"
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

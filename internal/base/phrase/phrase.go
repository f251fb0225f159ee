// Package phrase formats the counts and lists that appear in many messages.
package phrase

import (
	"fmt"
	"strings"
)

// SomeOf spells out the start of a list, and counts the rest.
func SomeOf[T any](items []T, spell func(T) string) string {
	const shown = 5
	var parts []string
	for _, item := range items[:min(len(items), shown)] {
		parts = append(parts, spell(item))
	}
	if len(items) > shown {
		parts = append(parts, fmt.Sprintf("and %d more", len(items)-shown))
	}
	return strings.Join(parts, ", ")
}

// Count writes a number with its noun.
func Count[N int | uint32](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

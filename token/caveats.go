package token

import (
	"iter"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/reason"
)

const (
	// MaxCaveats bounds a token's caveats, in bytes, so that one with the most services is within MaxLen.
	MaxCaveats = 2048
	// NoCall is what a guard names for a permit that is its own bookkeeping. Every scope covers it.
	NoCall = "-"

	allow = "allow"
)

// Caveats limit what a carrier and its descendants may do. Each is a line of ASCII: a kind, and values after tabs.
// All of them must hold, so adding one never widens a token. One of an unknown kind never holds.
//
// The only kind is "allow", whose values are patterns such as "POST /v1/mail/*" and "tool:read_*".
// It holds for a call that matches one of them.
type Caveats string

func (c Caveats) isWellFormed() bool {
	isStray := func(r rune) bool { return (r < ' ' || r > '~') && r != '\t' && r != '\n' }
	return len(c) <= MaxCaveats && strings.HasSuffix(string(c), "\n") && !strings.ContainsFunc(string(c), isStray)
}

func (c Caveats) all() iter.Seq2[string, []string] {
	return func(yield func(string, []string) bool) {
		for line := range strings.Lines(string(c)) {
			if words := strings.Split(strings.TrimSuffix(line, "\n"), "\t"); !yield(words[0], words[1:]) {
				return
			}
		}
	}
}

// Allowed returns the patterns of each "allow", from the oldest ancestor's on.
func (c Caveats) Allowed() (lists [][]string) {
	for kind, patterns := range c.all() {
		if kind == allow {
			lists = append(lists, patterns)
		}
	}
	return lists
}

func (c Caveats) checkKnown() error {
	for kind := range c.all() {
		if kind != allow {
			return reason.Forbidden.Errorf(
				"the token has a caveat of the kind %.40q, which this node does not know; upgrade the node", kind)
		}
	}
	return nil
}

// Check returns FORBIDDEN unless the carrier may make the call: "METHOD /path" or "tool:NAME".
// No scope covers a call with no such name, such as an atomic service's effect.
func (c Caveats) Check(call string) error {
	if c == "" {
		return nil
	}
	if err := c.checkKnown(); err != nil || call == NoCall {
		return err
	}
	for _, patterns := range c.Allowed() {
		switch {
		case callpattern.Find(patterns, call) != "":
		case call == "":
			return reason.Forbidden.Errorf("this carrier may make only the calls %.300q, and this effect names none; "+
				"use a carrier that was spawned without allow", patterns)
		default:
			return reason.Forbidden.Errorf("this carrier may make only the calls %.300q, and not %.200q; "+
				"use a carrier that may", patterns, call)
		}
	}
	return nil
}

// ForChild returns the caveats of a child that asks for these patterns. With none, it has its parent's scope.
// It is FORBIDDEN to ask for a pattern that the parent's scope does not cover.
func (c Caveats) ForChild(asked []string) (Caveats, error) {
	if len(asked) == 0 {
		return c, nil
	}
	patterns, err := callpattern.ParseAll(asked)
	if err != nil {
		return "", err
	}
	for _, pattern := range patterns {
		// This only reports a mistake early. The parent's caveats stay, and they are what limits the child.
		if c.Check(pattern) != nil {
			return "", reason.Forbidden.Errorf("the pattern %q is wider than the parent's scope, %.300q; "+
				"ask for a part of that", pattern, c.Allowed())
		}
	}
	if slices.ContainsFunc(c.Allowed(), func(old []string) bool { return slices.Equal(old, patterns) }) {
		return c, nil
	}
	c += Caveats(allow + "\t" + strings.Join(patterns, "\t") + "\n")
	if len(c) > MaxCaveats {
		return "", reason.TooLarge.Errorf("the patterns of a carrier and its ancestors have %d bytes, "+
			`and a token holds %d; give fewer, with "*" for what they share`, len(c), MaxCaveats)
	}
	return c, nil
}

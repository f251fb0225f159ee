package declared

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// A declaration is a fact about one upstream. Each permit has the place that its request went to,
// and once a service has been given another upstream, its declarations name their place too.

const (
	// MaxFormer is how many earlier upstreams a service remembers.
	MaxFormer = 4

	// Edited is the place that release 0.4.0 gave an upstream that was edited in node.json. No declaration names it.
	Edited = "@0000000000000000"

	placeMark, placeDigits = "@", 16
	// configured stands in Declarations for the place "".
	configured = "configured"
)

// Place names an upstream that an operator has set. It is "" for none, which leaves that of the nodes' configuration.
func Place(upstream string) string {
	if upstream == "" {
		return ""
	}
	return fmt.Sprintf("%s%.*x", placeMark, placeDigits/2, sha256.Sum256([]byte(upstream)))
}

// IsPlace reports whether the text is one that Place gives an upstream.
func IsPlace(text string) bool {
	digits, marked := strings.CutPrefix(text, placeMark)
	return marked && len(digits) == placeDigits && strings.Trim(digits, "0123456789abcdef") == ""
}

// At returns those of a service's declarations that hold for a permit at this upstream, or nil.
func At(d *apiv1.Declarations, upstream traits.Upstream) *apiv1.Declarations {
	if d == nil {
		return nil
	}
	if d.Upstream == "" && upstream.Moved {
		return nil // This node's map is older than the proxy's settings.
	}
	if d.Upstream == "" {
		return d
	}
	place := cmp.Or(upstream.Place, configured)
	if place == d.Upstream {
		return d
	}
	if at := slices.IndexFunc(d.Former, func(f *apiv1.Declarations) bool { return f.Upstream == place }); at >= 0 {
		return d.Former[at]
	}
	return nil
}

// Move returns a service's declarations once its upstream has changed from one place to another.
// The new one has only what was declared while the service had it before.
func Move(d *apiv1.Declarations, from, to string) *apiv1.Declarations {
	if from == to && d.GetUpstream() == "" {
		return d
	}
	left := &apiv1.Declarations{}
	proto.Merge(left, d)
	all := slices.Insert(left.Former, 0, left)
	left.Former, left.Upstream = nil, cmp.Or(left.Upstream, from, configured)
	moved := &apiv1.Declarations{Upstream: cmp.Or(to, configured)}
	var former []*apiv1.Declarations
	for _, one := range all {
		if one.Upstream == moved.Upstream {
			moved = one
		} else if Any(one) && len(former) < MaxFormer {
			former = append(former, one)
		}
	}
	moved.Former = former
	return moved
}

// WithFirsts follows a Move to the URL of the upstream that the service began with, and gives it that one's.
func WithFirsts(moved *apiv1.Declarations) *apiv1.Declarations {
	first := At(moved, traits.Upstream{})
	if first == nil || Any(moved) {
		return moved
	}
	both := proto.CloneOf(first)
	both.Upstream, both.Former = moved.Upstream, moved.Former
	return both
}

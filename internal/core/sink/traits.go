package sink

import (
	"strings"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// These methods return an operation's traits, whether it states them or has them in its text.

// Upstream returns where an Admit's request goes.
func (o *Op) Upstream() traits.Upstream {
	if o.Traits.Adapter != 0 {
		return o.Traits.Upstream
	}
	_, upstream := traits.CutUpstream(codec.View(o.VoidScope))
	return upstream
}

// mayStart returns what an Admit's request may leave behind.
func (o *Op) mayStart() traits.Outlasts {
	if o.Traits.Adapter != 0 {
		return o.Traits.Outlasts
	}
	return traits.OutlastsOfScope(codec.View(o.VoidScope))
}

// allTraits returns an Admit's, in memory of their own.
func (o *Op) allTraits() traits.Traits {
	if o.Traits.Adapter == 0 {
		return traits.OfScope(string(o.VoidScope))
	}
	t := o.Traits
	t.Upstream.Place = strings.Clone(t.Upstream.Place)
	return t
}

// leftBehind returns what a Settle reports to be still at work. The operation may be nil.
func (o *Op) leftBehind() traits.Outlasts {
	switch {
	case o == nil:
		return traits.Nothing
	case o.Traits.Outlasts != 0:
		return o.Traits.Outlasts
	}
	return traits.OfReference(codec.View(o.ExternalRef))
}

// isJob reports that the permit waits for a job, a task or helpers, and no longer for its request.
func (p *permit) isJob() bool {
	left := p.stop.leftBehind()
	return left == traits.Job || left == traits.Helpers
}

// mayBeJob is also true of a request that could start a job, and has no answer that says otherwise.
func (p *permit) mayBeJob() bool { return p.isJob() || p.admit().mayStart() == traits.Job }

// isHold reports a permit that is open while a stdio server's helpers run, or may come.
func (p *permit) isHold() bool { return p.admit().mayStart() == traits.Helpers }

func appendTraits(b []byte, t traits.Traits) []byte {
	moved := byte(0)
	if t.Upstream.Moved {
		moved = 1
	}
	return codec.AppendBytes(append(b, byte(t.Adapter), byte(t.Outlasts), moved), t.Upstream.Place)
}

func readTraits(r *codec.Reader) (t traits.Traits) {
	t.Adapter, t.Outlasts, t.Upstream.Moved = traits.Adapter(r.Byte()), traits.Outlasts(r.Byte()), r.Byte() != 0
	t.Upstream.Place = codec.View(r.Bytes())
	return t
}

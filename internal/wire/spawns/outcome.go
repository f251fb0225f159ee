package spawns

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// Most children are born under their parent's birth root, which has no layouts. The outcome of such a spawn is brief:
// one number for each child. Any other spawn has a zero for each child, and a pb.SpawnReply.

// Brief returns a child's number in a brief outcome. ScopedKeys is that of the child's birth root.
func Brief(ordinal uint32, scopedKeys bool) uint64 {
	if scopedKeys {
		return uint64(ordinal)<<1 | 1
	}
	return uint64(ordinal) << 1
}

// Outcome is what became of one spawn.
type Outcome struct {
	// home and brief are set if the outcome is brief, and full if it is not.
	home  ident.Root
	brief []uint64
	full  *pb.SpawnReply
}

// Outcomes appends that of each spawn of a request. It fails unless the reply accounts for just those spawns.
func Outcomes(to []Outcome, reply *pb.SpawnReplies, all ...Spawn) (_ []Outcome, ok bool) {
	brief, full := reply.GetBrief(), reply.GetReplies()
	for _, s := range all {
		o := Outcome{home: s.Parent.Birth}
		if len(reply.GetBrief()) > 0 { // The reply to a request of version 7 has none.
			if len(brief) < len(s.Children) {
				return nil, false
			}
			o.brief, brief = brief[:len(s.Children)], brief[len(s.Children):]
		}
		if len(o.brief) == 0 || slices.Min(o.brief) < Brief(1, false) { // The ordinal 0 is the root's own.
			if len(full) == 0 {
				return nil, false
			}
			o, full = Outcome{full: full[0]}, full[1:]
			if o.Err() == nil && !o.PassedOver() && len(o.full.GetCarriers()) != len(s.Children) {
				return nil, false
			}
		}
		to = append(to, o)
	}
	return to, len(brief)+len(full) == 0
}

// Err returns the spawn's refusal, or nil.
func (o Outcome) Err() error { return reason.FromProto(o.full.GetError()) }

// PassedOver reports that nothing was done, because the request asked only for prompt spawns.
func (o Outcome) PassedOver() bool { return o.full.GetPassedOver() }

// Child returns a child of a spawn that has succeeded, and what its token must say of its birth root.
func (o Outcome) Child(i int) (ident.Carrier, token.Birth) {
	if o.full == nil {
		number := o.brief[i]
		return ident.Carrier{Birth: o.home, Ordinal: uint32(number >> 1)}, token.Birth{ScopedKeys: number&1 != 0}
	}
	child := ident.CarrierFromKey(o.full.Carriers[i])
	return child, token.Birth{Layouts: LayoutsOf(o.full.Layouts, child.Birth), ScopedKeys: HasScopedKeys(o.full, i)}
}

// LayoutsOf finds one root's layouts in a SpawnReply's.
func LayoutsOf(all []*pb.RootLayouts, root ident.Root) ident.Layouts {
	for _, l := range all {
		if string(l.Root) == string(root) {
			return l.Layouts
		}
	}
	return nil
}

// HasScopedKeys reports whether the token of a reply's carrier says token.Claims.ScopedKeys.
func HasScopedKeys(reply *pb.SpawnReply, carrier int) bool {
	return carrier < len(reply.ScopedKeys) && reply.ScopedKeys[carrier]
}

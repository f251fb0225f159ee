// Package spawns writes and reads the spawns that a node sends to a shard, and their outcomes.
//
// Both travel packed, so that neither side makes a message for each spawn. A packed spawn is its parent's key, the
// number of its children, and for each child its name, its kind's place in limits.Kinds and the number of its list of
// services. Programs of version 7 know only the messages, which therefore serve until the cluster's version is 8.
package spawns

import (
	"encoding/binary"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Spawn asks for children of one parent. All of them are created, or none. Their names are distinct.
type Spawn struct {
	// Parent has the ordinal 0 if it is the root itself.
	Parent   ident.Carrier
	Children []Child
}

// Child is what a manifest keeps of a carrier.
type Child struct {
	Name, Kind string
	// Services is sorted and distinct. Children share it, so it must not be changed.
	Services []string
}

// IsStep reports that the child is rebound with its parent.
func (c Child) IsStep() bool { return c.Kind == limits.StepKind }

// Spec returns the child as a message.
func (c Child) Spec() *apiv1.CarrierSpec {
	return &apiv1.CarrierSpec{Name: c.Name, Kind: c.Kind, Services: c.Services}
}

// ChildrenOf is the opposite of Spec.
func ChildrenOf(specs ...*apiv1.CarrierSpec) []Child {
	children := make([]Child, len(specs))
	for i, spec := range specs {
		children[i] = Child{spec.GetName(), spec.GetKind(), spec.GetServices()}
	}
	return children
}

// usualBytes is enough for most packed spawns.
const usualBytes = 64

// Request returns the spawns in the form that every node of a cluster at that version reads.
func Request(version topology.Version, all ...Spawn) *pb.Spawns {
	if version < topology.EighthVersion {
		return asMessages(all)
	}
	b, lists := make([]byte, 0, usualBytes*len(all)), []*pb.ServiceList(nil)
	for _, s := range all {
		b = s.Parent.AppendKey(binary.AppendUvarint(b, uint64(len(s.Parent.Birth)+4)))
		b = binary.AppendUvarint(b, uint64(len(s.Children)))
		for _, child := range s.Children {
			if len(lists) == 0 || !slices.Equal(lists[len(lists)-1].Names, child.Services) {
				lists = append(lists, &pb.ServiceList{Names: child.Services})
			}
			b = append(codec.AppendBytes(b, child.Name), byte(slices.Index(limits.Kinds, child.Kind)))
			b = binary.AppendUvarint(b, uint64(len(lists)-1))
		}
	}
	return &pb.Spawns{Packed: b, Count: uint32(len(all)), ServiceLists: lists}
}

// asMessages serves running programs of version 7.
func asMessages(all []Spawn) *pb.Spawns {
	request := &pb.Spawns{}
	for _, s := range all {
		message := &pb.Spawn{Parent: s.Parent.Key()}
		for _, child := range s.Children {
			message.Children = append(message.Children, child.Spec())
		}
		request.Spawns = append(request.Spawns, message)
	}
	return request
}

// Read returns a request's spawns, which share its memory. It fails unless each has a parent, and children of known
// kinds. It does not check their names and services, which the sender has done.
func Read(request *pb.Spawns) (all []Spawn, ok bool) {
	if len(request.Packed) == 0 {
		return fromMessages(request.Spawns)
	}
	if len(request.Spawns) > 0 || int(request.Count) > len(request.Packed) {
		return nil, false
	}
	in := codec.Reader{Rest: request.Packed}
	all, children := make([]Spawn, request.Count), make([]Child, 0, request.Count)
	for i := range all {
		key, count, first := in.Bytes(), in.Uvarint(), len(children)
		if !isCarrierKey(key) || count == 0 {
			return nil, false
		}
		for range count {
			name, kind, list := in.Bytes(), int(in.Byte()), in.Uvarint()
			if in.Failed || kind >= len(limits.Kinds) || list >= uint64(len(request.ServiceLists)) {
				return nil, false
			}
			services := request.ServiceLists[list].GetNames()
			children = append(children, Child{codec.View(name), limits.Kinds[kind], services})
		}
		all[i] = Spawn{ident.CarrierFromKey(codec.View(key)), slices.Clip(children[first:])}
	}
	return all, len(in.Rest) == 0
}

// fromMessages serves running programs of version 7.
func fromMessages(messages []*pb.Spawn) (all []Spawn, ok bool) {
	for _, message := range messages {
		children := ChildrenOf(message.GetChildren()...)
		unknown := func(c Child) bool { return !slices.Contains(limits.Kinds, c.Kind) }
		if !isCarrierKey(message.GetParent()) || len(children) == 0 || slices.ContainsFunc(children, unknown) {
			return nil, false
		}
		all = append(all, Spawn{ident.CarrierFromKey(codec.View(message.Parent)), children})
	}
	return all, true
}

func isCarrierKey(key []byte) bool { return len(key) > 4 && ident.RootLen(key) == len(key)-4 }

// Count returns how many spawns the request says that it has.
func Count(request *pb.Spawns) int { return int(request.Count) + len(request.Spawns) }

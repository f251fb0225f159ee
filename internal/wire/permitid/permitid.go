// Package permitid formats and parses permits. It imports nothing of the server, because clients route by it too.
package permitid

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
)

const (
	permitPrefix = "rfp1_"
	maxPermitLen = 1024
	// The layout is in the bits above the attempt's, since older clients parse permits and use every other field.
	// A layout is a group's id, and a cluster has at most limits.Groups.
	attemptBits = 48
	// listedBit is the highest of the attempt's bits.
	listedBit = 1 << (attemptBits - 1)
)

// ID is what a permit's string says: enough to route to its partition
// and to find its row after it has been settled.
type ID struct {
	Cluster string
	Service string
	Layout  ident.Layout
	Carrier ident.Carrier
	Key     []byte
	Attempt uint64
	// Listed marks a guard's permit as people are shown it. It names the attempt, and is not its holder's to settle.
	Listed bool
}

// String returns the permit as the API spells it.
func (p ID) String() string {
	number := uint64(p.Layout)<<attemptBits | p.Attempt
	if p.Listed {
		number |= listedBit
	}
	var buf [256]byte
	b := codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(buf[:0], number), p.Cluster), p.Service)
	b = p.Carrier.AppendKey(codec.AppendBytes(b, p.Key))
	var text [384]byte
	return string(base64.RawURLEncoding.AppendEncode(append(text[:0], permitPrefix...), b))
}

// Parse reads a permit of the given cluster.
func Parse(text, cluster string) (ID, error) {
	p := decode(text)
	if p.Carrier.Ordinal == 0 || p.Attempt == 0 || p.Cluster != cluster {
		return ID{}, reason.Invalid.Errorf(
			"%.60q is not a permit of this cluster; send the permit as Admit returned it", text)
	}
	return p, nil
}

// Service returns the service of a permit that a sink has issued.
func Service(text string) string { return decode(text).Service }

func decode(text string) (p ID) {
	if encoded, ok := strings.CutPrefix(text, permitPrefix); ok && len(text) <= maxPermitLen {
		if raw, err := base64.RawURLEncoding.DecodeString(encoded); err == nil {
			r := codec.Reader{Rest: raw}
			p = ID{Attempt: r.Uvarint(), Cluster: codec.View(r.Bytes()), Service: codec.View(r.Bytes()), Key: r.Bytes()}
			p.Carrier = ident.CarrierFromKey(codec.View(r.Rest))
		}
	}
	p.Layout, p.Listed = ident.Layout(p.Attempt>>attemptBits), p.Attempt&listedBit != 0
	p.Attempt &= listedBit - 1
	return p
}

// CheckService refuses the permit of another service.
func (p ID) CheckService(service string) error {
	if p.Service != service {
		return reason.Invalid.Errorf("the permit is for the service %.60q, and this call is for %.60q; "+
			"send it to its own service", p.Service, service)
	}
	return nil
}

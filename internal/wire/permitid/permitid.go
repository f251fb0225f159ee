// Package permitid formats and parses permits. It imports nothing of the server, because clients route by it too.
package permitid

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
)

const (
	permitPrefix = "rfp1_"
	maxPermitLen = 1024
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
}

// String returns the permit as the API spells it.
func (p ID) String() string {
	// The layout is a part of the service's field, since older clients parse permits, and pass over that one.
	service := p.Service
	if p.Layout != 0 {
		service += "~" + strconv.FormatUint(uint64(p.Layout), 10)
	}
	var buf [256]byte
	b := codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(buf[:0], p.Attempt), p.Cluster), service)
	b = p.Carrier.AppendKey(codec.AppendBytes(b, p.Key))
	var text [384]byte
	return string(base64.RawURLEncoding.AppendEncode(append(text[:0], permitPrefix...), b))
}

// Parse reads a permit of the given cluster.
func Parse(text, cluster string) (ID, error) {
	p, err := decode(text)
	if err != nil || p.Carrier.Ordinal == 0 || p.Attempt == 0 || p.Cluster != cluster {
		return ID{}, reason.Invalid.Errorf(
			"%.60q is not a permit of this cluster; send the permit as Admit returned it", text)
	}
	return p, nil
}

// Service returns the service of a permit that a sink has issued.
func Service(text string) string {
	p, _ := decode(text)
	return p.Service
}

func decode(text string) (p ID, err error) {
	if encoded, ok := strings.CutPrefix(text, permitPrefix); ok && len(text) <= maxPermitLen {
		if raw, err := base64.RawURLEncoding.DecodeString(encoded); err == nil {
			r := codec.Reader{Rest: raw}
			p = ID{Attempt: r.Uvarint(), Cluster: codec.View(r.Bytes()), Service: codec.View(r.Bytes()), Key: r.Bytes()}
			p.Carrier = ident.CarrierFromKey(codec.View(r.Rest))
		}
	}
	if service, number, named := strings.Cut(p.Service, "~"); named {
		var layout uint64
		layout, err = strconv.ParseUint(number, 10, 32)
		p.Service, p.Layout = service, ident.Layout(layout)
	}
	return p, err
}

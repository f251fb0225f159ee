package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/leafv1"
)

// This file reads the third format, which leaves each carrier's finding to its reader.

type packedManifest struct {
	Born    []byte
	Shared  []uint64
	Adopted []struct {
		entry
		Services []string
	}
}

type releaseRecord struct {
	Carrier, HeldBy string
	HeldByEpoch     uint32
	Abandoned       bool
}

// unpack lists the carriers. What it misreads shows as a wrong digest.
func (s *statement) unpack() {
	add := func(c entry, services []string) {
		c.Scope, s.Scopes = uint(len(s.Scopes)), append(s.Scopes, services)
		s.Carriers = append(s.Carriers, c)
	}
	born := bytes.NewBuffer(s.Manifest.Born)
	number := func() uint64 {
		n, _ := binary.ReadUvarint(born)
		return n
	}
	field := func() []byte { return born.Next(int(min(number(), 1<<16))) }
	for ordinal := s.Seals.after(0); born.Len() > 0; ordinal = s.Seals.after(ordinal) {
		parent, birth, name, kind, scope := number(), field(), field(), number(), number()
		c := entry{
			ID: s.carrierID(ordinal), Name: string(name), Kind: kinds[kind%uint64(len(kinds))],
			Shared: slices.Contains(s.Manifest.Shared, ordinal),
		}
		if epochAt := len(birth) - 4; epochAt > 3 {
			c.Parent = fmt.Sprintf("%s/%d/%d", birth[3:epochAt], binary.BigEndian.Uint32(birth[epochAt:]), parent)
		} else if parent != 0 {
			c.Parent = s.carrierID(parent)
		}
		var services []string
		for i, service := range s.Services {
			if scope>>i&1 == 1 {
				services = append(services, service)
			}
		}
		add(c, services)
	}
	for _, c := range s.Manifest.Adopted {
		c.Shared = true
		add(c.entry, c.Services)
	}
}

// place gives a carrier its counts and its bucket.
func (e *evidence) place(c *entry) {
	c.counts = *e.sums[c.ID]
	var release releaseRecord
	if at := slices.IndexFunc(e.Releases, func(r releaseRecord) bool { return r.Carrier == c.ID }); at >= 0 {
		release = e.Releases[at]
	}
	mayAct := func(service string) bool { return !e.hasDrained(c.ID, service) }
	switch {
	case slices.ContainsFunc(e.Scopes[c.Scope], mayAct), c.Unknown+c.Abandoned > 0, release.Abandoned,
		c.Shared && release.Carrier == "":
		c.Bucket = bucketIndeterminate
	case release.HeldBy != "":
		c.Bucket, c.ReboundTo, c.ReboundToEpoch = bucketRebound, release.HeldBy, release.HeldByEpoch
	case cmp.Or(c.Accepted, c.Refused, c.Read, c.NotProcessed) > 0:
		c.Bucket = bucketAccepted
	default:
		c.Bucket = bucketRejected
	}
}

// hasDrained reports that the partition which the carrier reaches has given a leaf without an open permit of it.
func (e *evidence) hasDrained(carrier, service string) bool {
	return slices.ContainsFunc(e.read, func(l *leafv1.Leaf) bool {
		return l.Service == service && e.isHome(l, carrier) &&
			!slices.ContainsFunc(l.Open, func(p *leafv1.OpenPermit) bool { return p.Carrier == carrier })
	})
}

// isHome reports whether the leaf is of the partition that the carrier reaches at its service.
func (e *evidence) isHome(l *leafv1.Leaf, carrier string) bool {
	birth, _ := splitNumber(carrier)
	root, _ := splitNumber(birth)
	home := uint32(binary.BigEndian.Uint16(carrierBytes(carrier)))
	return l.Layout == e.Layouts[root][l.Service] && l.FirstSlot <= home && home <= l.LastSlot
}

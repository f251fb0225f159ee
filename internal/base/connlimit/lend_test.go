package connlimit

import "testing"

func TestOnlyARootWithManyOfTheConnectionsIsSetAside(t *testing.T) {
	p := largePool()
	want := func(what string, conns []*Conn, isAside bool) {
		t.Helper()
		for i, c := range conns {
			if c.Conn.(*socket).isAside != isAside {
				t.Fatalf("connection %d of %s is set aside: %v", i, what, !isAside)
			}
		}
	}
	few := add(p, manyConns, 1, Caller{Name: "few"})
	key := add(p, 2*manyConns*manyPart, 1, Caller{Name: "guard", IsKey: true})
	part := add(p, 2*manyConns, 1, Caller{Name: "part"})
	flood, strangers := add(p, 1000, 1, Caller{Name: "flood"}), add(p, 1000, 1, Caller{})
	want("a flood", flood, true)
	want("a root with a few", few, false)
	want("a small part of a fleet", part, false)
	want("a key", key, false)
	want("strangers", strangers, false)
}

package warm

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"unsafe"

	"github.com/rootfence/rootfence/test/must"
)

func (s *Set) covers(address uintptr) bool {
	for _, span := range s.spans[:s.count] {
		if first := span &^ mostLines; first <= address && address < first+span&mostLines*cacheLine {
			return true
		}
	}
	return false
}

// onHeap keeps the tests' objects off the stack, which moves.
var onHeap any

func TestASetCoversItsObjectsFromEndToEnd(t *testing.T) {
	memory := new([1 << 10]byte)
	onHeap = memory
	object := (*[200]byte)(memory[60:])
	var s Set
	s.Add(nil, (*int)(nil), 7, object)
	s.Fetch()
	first := uintptr(unsafe.Pointer(object))
	if s.count != 1 || !s.covers(first) || !s.covers(first+199) || s.covers(first+200+cacheLine) {
		t.Errorf("the object at %x has the spans %x", first, s.spans[:s.count])
	}
}

func TestAFullSetTakesNoMore(t *testing.T) {
	var s Set
	for range 2 * len(s.spans) {
		s.Add(new([1 << 20]byte))
	}
	if s.Fetch(); s.count != len(s.spans) {
		t.Errorf("it has %d spans", s.count)
	}
}

// This fails when a release of Go renames the fields. Nothing breaks then, but an edge is slower.
func TestEachDirectionFindsItsOwnKeys(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	trust := server.Client().Transport.(*http.Transport).TLSClientConfig
	conn := must.Get(tls.Dial("tcp", server.Listener.Addr().String(), trust))
	defer conn.Close()
	var reading, writing Set
	reading.AddConn(conn, Reading)
	writing.AddConn(conn, Writing)
	// The spans are TLS, its cipher, that cipher's keys, and the socket.
	if reading.count != 4 || writing.count != 4 || reading.spans[2] == writing.spans[2] {
		t.Errorf("reading has %x, and writing %x", reading.spans[:reading.count], writing.spans[:writing.count])
	}
}

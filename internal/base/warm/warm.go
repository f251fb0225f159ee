// Package warm brings a connection's memory into the processor's cache before it is used.
//
// With thousands of connections, each call meets one whose memory has left the cache. It lies behind a chain of some
// twenty pointers, so the processor misses them one after the other. Given all the addresses, it fetches them side by
// side. journal/warming-a-connection.md has the figures.
//
// A Set is only a hint. It keeps nothing alive and reads nothing, so an address that is out of date only wastes time.
package warm

import (
	"crypto/tls"
	"net"
	"reflect"
)

const (
	cacheLine = 64
	// A span is an address of a line, with the number of lines in the bits that this leaves free.
	mostLines = cacheLine - 1
)

// Set is the addresses of some objects. The zero value is empty. It must not change while another goroutine uses it.
type Set struct {
	count int
	spans [15]uintptr
}

// Fetch starts to load the objects, and does not wait for them.
func (s *Set) Fetch() {
	if s.count > 0 {
		fetch(&s.spans[0], s.count)
	}
}

// Add adds what each pointer points to, as far as the set has room.
func (s *Set) Add(pointers ...any) {
	for _, p := range pointers {
		s.add(reflect.ValueOf(p))
	}
}

// add returns the object that it has added, which is not valid if there is none.
func (s *Set) add(pointer reflect.Value) (object reflect.Value) {
	if pointer.Kind() == reflect.Interface {
		pointer = pointer.Elem()
	}
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() || s.count == len(s.spans) {
		return reflect.Value{}
	}
	first := pointer.Pointer() &^ mostLines
	lines := (pointer.Pointer() + pointer.Type().Elem().Size() - first + mostLines) / cacheLine
	s.spans[s.count] = first | min(max(lines, 1), mostLines)
	s.count++
	return pointer.Elem()
}

// Direction is one half of a connection. Its value names that half in crypto/tls.
type Direction string

// The directions.
const (
	Reading Direction = "in"
	Writing Direction = "out"
)

// AddConn adds a connection, those that it wraps as TLS does, and TLS's keys for one direction.
// Only the goroutine that reads the connection may call it, since a read can change the keys.
func (s *Set) AddConn(conn net.Conn, d Direction) {
	object := s.add(reflect.ValueOf(conn))
	if _, secure := conn.(*tls.Conn); secure {
		s.add(field(s.add(field(field(object, string(d)), "cipher")), "aead"))
	}
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		s.AddConn(wrapper.NetConn(), d)
	}
}

// field finds nothing if another release of Go has other names.
func field(object reflect.Value, name string) reflect.Value {
	if object.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return object.FieldByName(name)
}

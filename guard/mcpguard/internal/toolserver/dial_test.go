package toolserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/test/must"
)

func TestARequestIsConfirmedAfterItsDial(t *testing.T) {
	listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	upstream := must.Get(outbound.New("http://"+listener.Addr().String(), "", nil, slog.New(slog.DiscardHandler)))
	var accepted net.Conn
	request := Request{Method: "tools/call", Confirm: func(context.Context) error {
		must.Do(t, listener.SetDeadline(time.Now().Add(20*time.Second)))
		accepted, _ = listener.Accept()
		return errors.New("observe mode is over")
	}}
	_, err := (&conn{transport: &endpoint{upstream: upstream}}).call(t.Context(), request)
	if accepted == nil {
		t.Fatal("the request was confirmed before there was a connection")
	}
	defer accepted.Close()
	if n, _ := accepted.Read(make([]byte, 1)); n > 0 || !errors.Is(err, ErrNotSent) {
		t.Errorf("the server read %d bytes, and the error is %v", n, err)
	}
}

package standin

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const helloTimeout = 10 * time.Second

// ListenUpstream opens an upstream's port. Its protocol has no keys and no
// TLS, so an address off loopback is refused unless allowRemote is set.
func ListenUpstream(address string, allowRemote bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%q is not an address to listen on (%w); use HOST:PORT, such as 127.0.0.1:7500",
			address, err)
	}
	if !resolved.IP.IsLoopback() && !allowRemote {
		return nil, fmt.Errorf("%q is not a loopback address, and anyone who reaches an upstream can control it; "+
			"listen on 127.0.0.1, or pass --allow-remote on a test network", address)
	}
	return net.Listen("tcp", resolved.String())
}

// ServeUpstream is the upstream process of mail and jobs, with its record in dir.
// It serves until ctx ends or the record cannot be written, and closes the listener.
func ServeUpstream(ctx context.Context, listener net.Listener, dir string) error {
	defer listener.Close()
	serving, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w, err := openWorld(dir, stop)
	if err != nil {
		return fmt.Errorf("opening the upstream's record: %w", err)
	}
	context.AfterFunc(serving, func() { listener.Close() })
	var connections sync.WaitGroup
	web := &webPort{Listener: listener, conns: make(chan net.Conn), done: serving.Done()}
	server := &http.Server{Handler: w, ReadHeaderTimeout: helloTimeout}
	connections.Go(func() {
		stop(server.Serve(web))
		server.Close()
	})
	for {
		conn, err := listener.Accept()
		if err != nil {
			stop(err)
			break
		}
		connections.Go(func() { w.serve(serving, conn, web) })
	}
	connections.Wait()
	if ctx.Err() != nil {
		return w.close()
	}
	return errors.Join(context.Cause(serving), w.close())
}

func (w *world) serve(ctx context.Context, conn net.Conn, web *webPort) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	hello := make([]byte, len(helloCalls))
	silent := time.AfterFunc(helloTimeout, func() { conn.Close() })
	_, err := io.ReadFull(conn, hello)
	switch {
	case !silent.Stop() || err != nil:
	case string(hello) == helloCalls:
		w.serveCalls(conn)
	case string(hello) == helloControl:
		w.serveControl(conn)
	case bytes.HasPrefix(hello, []byte(http.MethodPost)):
		unread := w.serveUsualEffects(conn, hello)
		if unread == nil {
			break
		}
		select {
		case web.conns <- begun{conn, io.MultiReader(bytes.NewReader(unread), conn)}:
			return
		case <-ctx.Done():
		}
	}
	conn.Close()
}

func (w *world) serveCalls(conn net.Conn) {
	replies, stop := newOutbox[reply](conn), make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() { replies.run(stop) })
	_ = receive(conn, func(batch []request) { // however it ends, the caller has gone
		replies.cork()
		defer replies.uncork()
		w.step(func(now int64) {
			for _, r := range batch {
				if r.fits() {
					w.take(incoming{r, replies}, now)
				} else {
					conn.Close()
				}
			}
		})
	})
	close(stop)
	conn.Close()
	writer.Wait()
}

// fits reports whether the record can hold the request.
func (r *request) fits() bool {
	return r.Attempt != "" && len(r.Attempt)+len(r.Carrier)+len(r.Key) <= maxEntry-numberBytes-3
}

func (w *world) serveControl(conn net.Conn) {
	decoder, encoder := gob.NewDecoder(conn), gob.NewEncoder(conn)
	for {
		var c command
		if decoder.Decode(&c) != nil {
			return
		}
		var entries *io.SectionReader
		answer := commandAnswer{Err: "the upstream is stopping"}
		w.step(func(now int64) {
			entries = w.record.section()
			answer = commandAnswer{RecordBytes: entries.Size()}
			if c.Set != nil {
				if err := w.behave(*c.Set, now); err != nil {
					answer.Err = err.Error()
				}
			}
			answer.Status = w.status(now)
		})
		if encoder.Encode(answer) != nil || answer.Err != "" {
			return
		}
		if c.Record {
			if _, err := io.Copy(conn, entries); err != nil {
				return
			}
		}
	}
}

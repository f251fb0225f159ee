package standin

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
)

// Control steers an upstream process and reads its record. It is safe for
// concurrent use, one call at a time, and connects again after a failure.
type Control struct {
	address string

	mu      sync.Mutex
	conn    net.Conn
	in      *bufio.Reader
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// DialUpstream connects to the upstream process at address.
func DialUpstream(address string) (*Control, error) {
	c := &Control{address: address}
	ctx, cancel := context.WithTimeout(context.Background(), helloTimeout)
	defer cancel()
	if _, err := c.Status(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// Set replaces the upstream's behavior, until it restarts.
func (c *Control) Set(ctx context.Context, behavior Behavior) error {
	_, err := c.do(ctx, command{Set: &behavior}, nil)
	return err
}

// Status returns the upstream's clock, and how many calls it has not finished.
func (c *Control) Status(ctx context.Context) (Status, error) { return c.do(ctx, command{}, nil) }

// Record visits every call that has ended, in that order, of the carriers whose
// ids start with the prefix. The entry is reused, and its strings may be kept.
func (c *Control) Record(ctx context.Context, carrierPrefix string, visit func(*Entry)) error {
	_, err := c.do(ctx, command{Record: true}, func(e *Entry) {
		if !e.isVoid() && strings.HasPrefix(e.Carrier, carrierPrefix) {
			visit(e)
		}
	})
	return err
}

// Close drops the connection.
func (c *Control) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop()
	return nil
}

func (c *Control) drop() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

func (c *Control) do(ctx context.Context, cmd command, visit func(*Entry)) (Status, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		conn, err := dial(ctx, c.address, helloControl)
		if err != nil {
			return Status{}, err
		}
		c.conn, c.in, c.encoder = conn, bufio.NewReader(conn), gob.NewEncoder(conn)
		c.decoder = gob.NewDecoder(c.in)
	}
	conn := c.conn
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	status, err := c.exchange(cmd, visit)
	if !stop() || err != nil {
		c.drop()
		return Status{}, fmt.Errorf("the upstream at %s: %w", c.address, cmp.Or(ctx.Err(), err))
	}
	return status, nil
}

func (c *Control) exchange(cmd command, visit func(*Entry)) (Status, error) {
	var answer commandAnswer
	if err := c.encoder.Encode(cmd); err != nil {
		return Status{}, err
	}
	if err := c.decoder.Decode(&answer); err != nil {
		return Status{}, err
	}
	if answer.Err != "" {
		return Status{}, errors.New(answer.Err)
	}
	if !cmd.Record {
		return answer.Status, nil
	}
	whole, err := readEntries(io.LimitReader(c.in, answer.RecordBytes), visit)
	if err == nil && whole != answer.RecordBytes {
		err = io.ErrUnexpectedEOF
	}
	return answer.Status, err
}

//go:build linux && amd64

package main

import (
	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

// checked has a client's requests after the stage that needs no state, and the buffer that they point into.
type checked struct {
	ops     []op
	buffer  []byte
	signers []*signer
	timeMs  int64
}

func (c *checked) frame(from *link, _ uint32, body []byte) {
	c.ops = append(c.ops, op{body: body, client: uint16(from.id)})
	o := &c.ops[len(c.ops)-1]
	o.check(c.signers[o.request().Service], c.timeMs)
}

// startFronts gives each client's connection a thread, which reads, decrypts and checks its requests.
func (n *node) startFronts() {
	n.checked, n.unused = make(chan *checked, 8), make(chan *checked, 4096)
	wake := sys.Must(unix.Eventfd(0, 0))
	n.watch(unix.EPOLL_CTL_ADD, wake, -1, unix.EPOLLIN|unix.EPOLLET)
	for i, l := range n.links {
		if l.id > operatorID() {
			l.events = 0
			n.watch(unix.EPOLL_CTL_MOD, l.socket.FD, i, 0)
			go n.runFront(l, wake)
		}
	}
}

func (n *node) runFront(l *link, wake int) {
	epoll, events := sys.Must(unix.EpollCreate1(0)), []unix.EpollEvent{{Events: unix.EPOLLIN}}
	sys.Check(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, l.socket.FD, &events[0]))
	for one := le.AppendUint64(nil, 1); ; {
		if len(sys.Wait(epoll, events, 1e9)) == 0 {
			continue
		}
		var c *checked
		select {
		case c = <-n.unused:
		default:
			c = &checked{}
			for s := range *services {
				c.signers = append(c.signers, newSigner(s))
			}
		}
		c.ops, c.timeMs = c.ops[:0], sys.Now()/1e6
		l.receive(c.frame)
		c.buffer, l.in, l.consumed = l.in, append(c.buffer[:0], l.in[l.consumed:]...), 0
		n.checked <- c
		sys.Raw(unix.SYS_WRITE, wake, one, 0)
	}
}

// decideChecked takes what the fronts have ready.
func (n *node) decideChecked(now int64) {
	for range len(n.checked) {
		c := <-n.checked
		for ops := c.ops; len(ops) > 0; {
			same := 1
			for same < len(ops) && ops[same].service == ops[0].service {
				same++
			}
			n.byGroup[ops[0].service].decide(ops[:same], now)
			ops = ops[same:]
		}
		n.unused <- c
	}
}

package supervisor

import (
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Output is the reading end of a command's standard output. It is a socket, as Node.js gives its children,
// since the kernel then says which process wrote each part. Nothing else tells a server from a worker of its own.
type Output struct {
	*net.UnixConn
	control []byte
	writer  int
}

// NewOutput also returns the end for the command.
func NewOutput() (*Output, *os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "output"), os.NewFile(uintptr(ends[1]), "output")
	defer ours.Close()
	if err := unix.SetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return &Output{UnixConn: conn.(*net.UnixConn), control: make([]byte, unix.CmsgSpace(unix.SizeofUcred))}, theirs, nil
}

// Read never joins what two processes wrote.
func (o *Output) Read(p []byte) (int, error) {
	n, controlBytes, _, _, err := o.ReadMsgUnix(p, o.control)
	if n <= 0 {
		if err == nil || errors.Is(err, io.EOF) {
			err = io.EOF
		}
		return 0, err
	}
	o.writer = 0
	if messages, _ := unix.ParseSocketControlMessage(o.control[:controlBytes]); len(messages) > 0 {
		if sender, err := unix.ParseUnixCredentials(&messages[0]); err == nil {
			o.writer = int(sender.Pid)
		}
	}
	return n, err
}

// LastWriter returns the id of the process that wrote what Read last returned, or 0. Only the reader may call it.
func (o *Output) LastWriter() int { return o.writer }

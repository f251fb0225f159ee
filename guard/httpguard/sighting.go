package httpguard

import (
	"io"
	"net/http"
	"slices"
)

// maxHead is longer than the start of an S3 error, up to its code.
const maxHead = 2 << 10

// sighting is what the proxy must know of an answer to settle its permit. It is taken from the upstream's own bytes
// as they pass, since the agent's copy may be masked, withheld or dropped. It never reaches an agent.
type sighting struct {
	io.ReadCloser
	// head is the start of the body, with each run of spaces shortened to one, and none before it.
	head []byte
	// jobHeader has the values of the header that names a job.
	jobHeader []string
	// fields are those of a job. With unread, the body may have more. Both are set by finish.
	fields fields
	unread error

	toScanner *io.PipeWriter
	scanned   chan struct{}
}

// watch takes the place of the answer's body, whose reader must call finish. Only S3 and jobs need a sighting.
func (x *exchange) watch(response *http.Response) {
	s := &x.seen
	if *s = (sighting{ReadCloser: response.Body}); x.jobs != nil || x.isS3() {
		response.Body = s
	}
	if x.jobs == nil {
		return
	}
	s.jobHeader = slices.Clone(response.Header.Values(x.jobs.Url))
	names := x.jobFields()
	// A read's answer describes a job only with a 202, and the job's header is all that another answer is judged by.
	isJobs := x.fieldsNameJob() && (!x.call.effect.Read || response.StatusCode == http.StatusAccepted)
	if !isJobs && (s.jobHeader == nil || !x.call.effect.Read) {
		return
	}
	body, toScanner := io.Pipe()
	encoding := encodingOf(response.Header)
	s.toScanner, s.scanned = toScanner, make(chan struct{})
	go func() {
		defer close(s.scanned)
		defer body.Close()
		s.fields, s.unread = readFields(body, encoding, names)
	}()
}

func (s *sighting) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	for _, c := range p[:n] {
		if len(s.head) == maxHead {
			break
		}
		if !isSpace(c) || len(s.head) > 0 && !isSpace(s.head[len(s.head)-1]) {
			s.head = append(s.head, c)
		}
	}
	if s.toScanner != nil && n > 0 {
		// It fails once the scanner has all that it needs.
		_, _ = s.toScanner.Write(p[:n])
	}
	return n, err
}

func (s *sighting) finish() {
	if s.toScanner != nil {
		s.toScanner.Close()
		<-s.scanned
	}
}

package webhooks

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

const (
	// postTimeout is the least that the specification recommends.
	postTimeout = 15 * time.Second
	// maxAnswer is how much of an answer is read, so that its connection can be used again.
	maxAnswer = 16 << 10
)

// deliveryError says why a receiver did not accept an event. It has neither the URL nor words of the answer.
type deliveryError struct {
	error
	// pause is how long to send the receiver nothing.
	pause time.Duration
	// stops says that the rest of the page would fare no better.
	stops bool
}

// message is the body of a request.
type message struct {
	Type      string `json:"type"`
	Timestamp string `json:"timestamp"`
	Data      data   `json:"data"`
}

type data struct {
	Cluster       string   `json:"cluster"`
	Root          string   `json:"root"`
	Epoch         uint32   `json:"epoch"`
	State         string   `json:"state"`
	RevokedBy     string   `json:"revokedBy"`
	Reason        string   `json:"reason"`
	RevokedAt     string   `json:"revokedAt"`
	Carriers      uint32   `json:"carriers"`
	Rebound       uint32   `json:"rebound"`
	Indeterminate uint32   `json:"indeterminate"`
	Observed      []string `json:"observed,omitempty"`
	Revision      uint32   `json:"revision,omitempty"`
	WaitingOn     []wait   `json:"waitingOn,omitempty"`
	// Stop is set if Root is the id of a stop.
	Stop *certificate.Stop `json:"stop,omitempty"`
	// Parts is set for a whole stop.
	Parts []epoch `json:"parts,omitempty"`
}

type epoch struct {
	Root  string `json:"root"`
	Epoch uint32 `json:"epoch"`
}

type wait struct {
	Step      string `json:"step"`
	Service   string `json:"service,omitempty"`
	Carrier   string `json:"carrier,omitempty"`
	AttemptID string `json:"attemptId,omitempty"`
}

// render gives the same id and body for each attempt at an event, on any node.
func render(cluster string, encoded []byte) (id string, body []byte, err error) {
	event := &pb.Event{}
	if err := proto.Unmarshal(encoded, event); err != nil {
		return "", nil, err
	}
	r := event.Revocation
	d := data{
		Cluster: cluster, Root: r.Root, Epoch: r.Epoch, State: revocation.State(r), Revision: event.Revision,
		RevokedBy: r.RevokedBy, Reason: r.Reason, RevokedAt: r.RevokedAt,
		Carriers: r.Carriers, Rebound: r.Rebound, Indeterminate: r.Indeterminate, Observed: r.Observed,
	}
	if s := r.Stop; s != nil {
		d.Stop = &certificate.Stop{Root: s.Root, Epoch: s.Epoch, Carrier: s.Carrier, Part: s.Part}
	}
	for _, part := range event.Parts {
		d.Parts = append(d.Parts, epoch{part.Root, part.Epoch})
	}
	for _, w := range r.WaitingOn {
		d.WaitingOn = append(d.WaitingOn, wait{w.Step, w.Service, w.Carrier, w.AttemptId})
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %q %d %d", cluster, event.Type, r.Root, r.Epoch, event.Revision))
	body, err = json.Marshal(message{event.Type, revocation.Time(event.TimeMs), d})
	return fmt.Sprintf("msg_%x", digest[:16]), body, err
}

// post makes one attempt, with a signature by each secret.
func (s *Sender) post(ctx context.Context, to string, secrets []*standard.Webhook, cluster string, event []byte) error {
	if len(event) == 0 {
		return nil // Release 0.3.0 could leave a gap in a queue.
	}
	id, body, err := render(cluster, event)
	request, requestErr := http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(body))
	if err := cmp.Or(err, requestErr); err != nil {
		return err
	}
	now, signatures := time.Now(), make([]string, len(secrets))
	for i, secret := range secrets {
		if signatures[i], err = secret.Sign(id, now, body); err != nil {
			return err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, strings.Join(signatures, " "))
	answer, err := s.web.Do(request)
	if err != nil {
		timeout, ok := errors.AsType[net.Error](err)
		return deliveryError{error: err, stops: ok && timeout.Timeout()}
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, maxAnswer)
	if answer.StatusCode/100 != 2 {
		pause, asked := pauseAfter(answer)
		return deliveryError{fmt.Errorf("it answered with the status %d", answer.StatusCode), pause, asked}
	}
	return nil
}

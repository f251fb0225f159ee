package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const eventFinal, eventStuck, eventRevised = "certificate.final", "revoke.stuck", "certificate.revised"

// eventWhole tells of the end of a stop in parts.
const eventWhole = "stop.final"

// backlogAfterFaults keeps the receiver down into the last loss of power.
const backlogAfterFaults = 10 * time.Second

// event is one webhook, however often it came.
type event struct {
	Type string
	Data struct {
		Root, State, RevokedBy, Reason   string
		Epoch, Revision                  uint32
		Carriers, Rebound, Indeterminate uint64
	}

	body []byte
	// got is when it first came, and accepted says that it has had a 2xx.
	got      instant
	accepted bool
}

// receiver takes a cluster's webhooks. While there are faults it refuses some, and drops some connections.
type receiver struct {
	*site
	server *httptest.Server
	random *dice
	// secret is set before any root exists.
	secret atomic.Pointer[string]

	// It refuses every event for a time, so that they pile up on the nodes.
	downFrom, downUntil atomic.Int64
	// restarted is when an authority node last started.
	restarted atomic.Int64

	mu      sync.Mutex
	byID    map[string]*event
	byEpoch map[string][]*event
}

func (s *site) listenForWebhooks() (url string) {
	r := &receiver{site: s, random: newDice(s.seed, 1<<37), byID: map[string]*event{}, byEpoch: map[string][]*event{}}
	r.server, s.receiver = httptest.NewServer(r), r
	s.held = append(s.held, r)
	return r.server.URL
}

// refuseAll takes two times from now.
func (r *receiver) refuseAll(from, until time.Duration) {
	r.downFrom.Store(now() + instant(from))
	r.downUntil.Store(now() + instant(until))
}

func (r *receiver) Close() error {
	r.server.Close()
	return nil
}

// isSigned follows the Standard Webhooks specification.
func (r *receiver) isSigned(header http.Header, body []byte) bool {
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(*r.secret.Load(), "whsec_"))
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", header.Get("Webhook-Id"), header.Get("Webhook-Timestamp"), body)
	want := "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	return err == nil && slices.Contains(strings.Fields(header.Get("Webhook-Signature")), want)
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // Its sender has died.
	}
	id, fresh := request.Header.Get("Webhook-Id"), &event{body: body, got: now()}
	if !r.isSigned(request.Header, body) || json.Unmarshal(body, fresh) != nil {
		r.flag(webhooksArrive, "the webhook %s is not signed, or malformed: %s", id, body)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.byID[id]
	if known == nil {
		name := fmt.Sprintf("%s/%d", fresh.Data.Root, fresh.Data.Epoch)
		known, r.byID[id], r.byEpoch[name] = fresh, fresh, append(r.byEpoch[name], fresh)
		r.count("webhooks: "+fresh.Type, 1)
	} else if r.count(repeatedWebhooksCount, 1); !bytes.Equal(known.body, body) {
		r.flag(webhooksArrive, "the webhook %s was %s, and then %s", id, known.body, body)
	}
	switch {
	case fresh.got > r.downFrom.Load() && fresh.got < r.downUntil.Load():
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.isClosing() || !r.random.oneIn(10):
		if !known.accepted && known.got < r.restarted.Load() {
			r.count(backlogCount, 1)
		}
		known.accepted = true
	case r.random.oneIn(2):
		w.WriteHeader(pick(r.random, []int{http.StatusGone, http.StatusTooManyRequests, http.StatusBadGateway}))
	default:
		panic(http.ErrAbortHandler)
	}
}

func (s *site) isClosing() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// giveSecret does for a new node what docs/webhooks.md tells its operator to.
func (s *site) giveSecret(config string) error {
	if s.receiver == nil {
		return nil
	}
	path := filepath.Join(filepath.Dir(config), "webhooks", "dev.secret")
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(*s.receiver.secret.Load()+"\n"), 0o600)
}

// awaitEvents returns once the receiver has accepted the events of the epoch's newest certificate.
func (s *story) awaitEvents(ctx context.Context, e *epoch) {
	if s.receiver == nil {
		return
	}
	s.persist(ctx, "the webhooks of "+e.String(), func() (bool, error) {
		s.receiver.mu.Lock()
		defer s.receiver.mu.Unlock()
		e.events = nil
		for _, v := range s.receiver.byEpoch[e.String()] {
			e.events = append(e.events, *v)
		}
		has := func(kind string, revision uint32) bool {
			return slices.ContainsFunc(e.events, func(v event) bool {
				return v.accepted && v.Type == kind && v.Data.Revision == revision
			})
		}
		newest := e.newest()
		if newest != nil && newest.Stop.Part && e.stop.under == e.stop.named.birth && !has(eventWhole, 0) {
			return false, nil
		}
		return newest == nil || has(eventFinal, 0) && (newest.Revision == 0 || has(eventRevised, newest.Revision)), nil
	})
	// The event is an acknowledgement too, and often the first that anyone hears.
	for _, v := range e.events {
		if v.Type == eventFinal && v.Data.State == "forced" {
			e.sightings = append(e.sightings, sighting{got: v.got, stage: stageForced})
		} else if v.Type == eventFinal {
			e.sightings = append(e.sightings, sighting{got: v.got, stage: stageAcknowledged})
		}
		if e.isStop() && v.Data.State == "acknowledged" {
			e.wholeSightings = append(e.wholeSightings, sighting{got: v.got, stage: stageAcknowledged})
		} else if v.Type == eventWhole {
			e.wholeSightings = append(e.wholeSightings, sighting{got: v.got, stage: stageForced})
		}
	}
}

// judgeEvents holds each event against the certificate that it announces.
func (j *judgement) judgeEvents(e *epoch) {
	kinds := map[string]int{}
	for _, v := range e.events {
		kinds[fmt.Sprint(v.Type, v.Data.Revision)]++
		announced := e.final()
		for _, s := range e.revisions {
			if s.Revision == v.Data.Revision {
				announced = s
			}
		}
		if announced == nil {
			continue // That is flagged as a revoke that never finished.
		}
		d := v.Data
		sameCut := d.RevokedBy == announced.RevokedBy && d.Reason == announced.Reason && v.got > e.cutSent
		sameEnd := d.Revision == announced.Revision && (d.State == "forced") == announced.Forced &&
			d.Carriers == uint64(len(announced.Carriers)) &&
			d.Rebound == announced.Counts.Rebound && d.Indeterminate == announced.Counts.Indeterminate
		isOfCertificate := v.Type == eventFinal || v.Type == eventRevised
		if isOfCertificate && (d.State == "acknowledged") != (!announced.Forced && !announced.Stop.Part) {
			j.flag(partsPassForNoWhole, "%s is %+v, and has the event %s", e, announced.Stop, v.body)
		}
		if !sameCut || isOfCertificate && !sameEnd || kinds[fmt.Sprint(v.Type, d.Revision)] > 1 {
			j.flag(webhooksArrive, "%s has the counts %+v and %d events, such as %s",
				e, announced.Counts, len(e.events), v.body)
		}
	}
}

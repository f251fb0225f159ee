package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/reason"
)

// temperaments are the outcomes that one agent asks for. If all asked for every kind, all would be indeterminate.
var temperaments = [][]string{
	{committed},
	{refused, notProcessed, failed},
	{committed, refused, notProcessed, failed, unknown, open},
	{committed, open},
	{committed, unknown},
}

// runAgent sends requests until it is stopped, without waiting for their answers.
func (s *adapterStory) runAgent(ctx, traffic context.Context, c *carrier, outcomes []string) {
	for sleep(traffic, s.random.upTo(120*time.Millisecond)) {
		service := pick(s.random, c.origin.services)
		b := pick(s.random, slices.DeleteFunc(slices.Clone(behavioursOf[service]), func(b behaviour) bool {
			return !slices.Contains(outcomes, b.outcome)
		}))
		r := &request{service: service, carrier: c, behaviour: b}
		if c.isScoped() && (service == jobs || b.isRead && !isProxy(service)) {
			continue
		}
		if (c.isScoped() || service == depot) && !b.noEffects && s.random.oneIn(8) {
			r.outside = pick(s.random, callsOutsideScopes)
		}
		s.open.Go(func() {
			if service == jobs {
				s.enqueue(ctx, c, b)
			} else {
				s.makeRequest(ctx, r)
			}
		})
	}
}

// makeRequest sends a key a few times, to any proxy or gateway, and sometimes to two at once.
func (s *adapterStory) makeRequest(ctx context.Context, r *request) {
	// The random key of a call that has none cannot be in use.
	r.keyless = s.random.oneIn(10) && r.behaviour.name != keyInUse || r.behaviour.isRead && !isProxy(r.service)
	s.locked(func() {
		r.id = fmt.Sprintf("%s-r%d", s.name, len(s.requests))
		s.requests = append(s.requests, r)
	})
	if isProxy(r.service) {
		method, path, body := r.asHTTP()
		digest := sha256.Sum256([]byte(method + " " + path + "\n" + body))
		r.digest = digest[:]
	}
	s.upstream.locked(func() { s.upstream.requests[r.id] = r })
	if !r.keyless && s.random.oneIn(10) {
		s.open.Go(func() { s.send(ctx, r) })
	}
	c := s.send(ctx, r)
	if c.outcome == unknown && c.receipt != "" && !r.keyless && s.random.oneIn(8) {
		s.amendEarly(ctx, r, c)
	}
	for !r.keyless && !s.random.oneIn(2) && sleep(ctx, s.random.upTo(longestWork/2)) {
		s.send(ctx, r)
	}
}

func (r *request) asHTTP() (method, path, body string) {
	method, path, body = http.MethodPost, "/do/", `{"order": "`+r.id+`"}`
	switch {
	case r.outside != "":
		method, path, _ = strings.Cut(r.outside, " ")
	case r.behaviour.isRead:
		method, body = http.MethodGet, ""
	case r.behaviour.noEffects:
		path = "/chat/"
	}
	return method, path + r.id + "?v=1", body
}

var answerPattern = regexp.MustCompile(answerPrefix + `\d+\.`)

// send makes one attempt.
func (s *adapterStory) send(ctx context.Context, r *request) *agentCall {
	c, position := &agentCall{sent: now(), endpoint: pick(s.random, s.endpoints[r.service])}, 0
	s.locked(func() { position, r.calls = len(r.calls), append(r.calls, c) })
	build, parse := proxyRequest, parseProxyAnswer
	if !isProxy(r.service) {
		build, parse = toolRequest, parseToolAnswer
	}
	call, err := build(ctx, c.endpoint, r, position)
	if err != nil {
		panic(err)
	}
	call.Header.Set("Rootfence-Token", r.carrier.token)
	call.Header.Set("Content-Type", "application/json")
	if !r.keyless {
		call.Header.Set("Idempotency-Key", r.id)
	}
	sender := *sendOnce
	if r.behaviour.name == endless {
		sender.Timeout = 0 // Only a revoke or a fault ends it.
	}
	var response *http.Response
	if s.hasEdges() && isProxy(r.service) {
		response, err = s.callProxy(sender, call, r.service)
	} else {
		response, err = sender.Do(call)
	}
	if err == nil {
		defer response.Body.Close()
		var body []byte
		if body, err = io.ReadAll(response.Body); err == nil {
			c.answer = string(answerPattern.Find(body))
			err = parse(c, response, body)
		}
	}
	c.got, c.broken = now(), err != nil
	return c
}

func proxyRequest(ctx context.Context, url string, r *request, position int) (*http.Request, error) {
	method, path, body := r.asHTTP()
	call, err := http.NewRequestWithContext(ctx, method, url+path, strings.NewReader(body))
	if err == nil {
		call.Header.Set(callHeader, strconv.Itoa(position))
	}
	return call, err
}

func parseProxyAnswer(c *agentCall, response *http.Response, _ []byte) error {
	get := func(name string) string { return cmp.Or(response.Header.Get(name), response.Trailer.Get(name)) }
	c.status, c.reason = response.StatusCode, reason.Reason(get("Rootfence-Reason"))
	c.outcome, c.receipt = get("Rootfence-Outcome"), get("Rootfence-Receipt")
	c.replayed = get("Rootfence-Replayed") != ""
	return nil
}

func toolRequest(ctx context.Context, url string, r *request, position int) (*http.Request, error) {
	const version = "2026-07-28"
	method, name, params := "tools/call", "do", fmt.Sprintf(`"name":"do","arguments":{"order":%q}`, r.id)
	if r.outside != "" {
		name, params = otherTool, strings.Replace(params, name, otherTool, 1)
	} else if r.behaviour.isRead {
		method, name, params = "resources/read", "check:a", `"uri":"check:a"`
	}
	body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":{%s,"_meta":{"check/request":%q,"check/call":%d,
		"io.modelcontextprotocol/protocolVersion":%q,
		"io.modelcontextprotocol/clientInfo":{"name":"independent","version":"1"},
		"io.modelcontextprotocol/clientCapabilities":{"extensions":{"io.modelcontextprotocol/tasks":{}}}}}}`,
		method, params, r.id, position, version)
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err == nil {
		call.Header = http.Header{
			"Accept": {"application/json, text/event-stream"}, "Mcp-Protocol-Version": {version},
			"Mcp-Method": {method}, "Mcp-Name": {name},
		}
	}
	return call, err
}

func parseToolAnswer(c *agentCall, response *http.Response, body []byte) error {
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		body = body[max(0, bytes.LastIndex(body, []byte("data:"))):]
		body = bytes.TrimPrefix(body, []byte("data:"))
	}
	type names struct {
		Reason   reason.Reason `json:"rootfence/reason"`
		Receipt  string        `json:"rootfence/receipt"`
		Outcome  string        `json:"rootfence/outcome"`
		Replayed bool          `json:"rootfence/replayed"`
	}
	var message struct {
		Result struct {
			Meta names `json:"_meta"`
		}
		Error struct{ Data names }
	}
	err := json.Unmarshal(body, &message)
	n := cmp.Or(message.Result.Meta, message.Error.Data)
	c.reason, c.receipt, c.outcome, c.replayed = n.Reason, n.Receipt, n.Outcome, n.Replayed
	return err
}

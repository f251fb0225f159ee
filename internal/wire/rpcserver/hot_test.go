package rpcserver_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/reason"
)

// tooSlow is a service that answers only once its caller has gone.
const tooSlow = "too-slow"

// mirror is a port whose answers show all that its backend was given.
type mirror struct {
	address string
	api     *rpcserver.Server
	// viaWeb counts the requests that net/http has served. held, if set, gets each answer to send.
	viaWeb atomic.Int64
	held   chan func()
}

func (m *mirror) Take(batch *intake.Batch) {
	ticket, request := batch.Calls[0].Ticket, map[framing.Op]proto.Message{
		framing.Commit: &apiv1.CommitRequest{}, framing.Admit: &apiv1.AdmitRequest{},
		framing.Check: &apiv1.CheckPermitRequest{}, framing.Settle: &apiv1.SettleRequest{},
		framing.Spawn: &apiv1.SpawnRequest{},
	}[batch.Calls[0].Op]
	err := proto.Unmarshal(batch.Calls[0].Request, request)
	seen := fmt.Sprintf("%q %q %v %v", batch.Service, batch.Key, request, err)
	var answer proto.Message = &apiv1.SinkAnswer{Receipt: &apiv1.Receipt{Note: seen}, Proceed: len(seen)%2 == 0}
	if ticket.Op == framing.Spawn {
		answer = &apiv1.SpawnAnswer{Carriers: []*apiv1.SpawnedCarrier{{Id: seen}}}
	} else if commit, _ := request.(*apiv1.CommitRequest); strings.HasPrefix(commit.GetKey(), "!") {
		answer = &apiv1.SinkAnswer{Error: rpc.Detail(reason.Revoked.Errorf("<%s>", seen))}
	}
	encoded, _ := proto.Marshal(answer)
	send := func() {
		var answers intake.Answers
		answers.Give(&ticket, encoded)
		answers.Flush()
	}
	switch {
	case batch.Service == tooSlow:
		go func() {
			for !ticket.Caller.Gone() {
				pause.For(context.Background(), time.Millisecond)
			}
			send()
		}()
	case m.held != nil:
		m.held <- send
	default:
		go send()
	}
}

func serveMirror(t testing.TB, hot bool, held chan func()) *mirror {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if listener, err = readloop.Listener(t.Context(), listener, nil); err != nil {
		t.Fatal(err)
	}
	life, m := t.Context(), &mirror{address: listener.Addr().String(), held: held}
	api := rpcserver.New(rpcserver.Config{
		Life: life, Door: intake.NewDoor(m), Observe: func(string, error) {}, Singles: true,
	})
	m.api = api
	apiv1.RegisterSinkServer(api, apiv1.UnimplementedSinkServer{})
	apiv1.RegisterAuthorityServer(api, apiv1.UnimplementedAuthorityServer{})
	pool := connlimit.New(connlimit.Limits{
		Connections: 1000, KnownBytes: 1 << 30, AnonymousBytes: 1 << 30,
	})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		port.New(listener, nil, pool).Serve(life, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if m.viaWeb.Add(1); !hot {
				r = r.WithContext(rpcserver.WithWeb(r.Context(), nil))
			}
			if r.Host != "proxy" {
				api.ServeHTTP(w, r)
				return
			}
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(w, "proxied %s %v %q", r.RequestURI, r.Header, body)
		}), api.GRPC)
	}()
	t.Cleanup(func() { api.Drain(port.DrainTimeout) })
	t.Cleanup(func() { <-stopped })
	return m
}

func (m *mirror) dial(t *testing.T) *net.TCPConn {
	conn, err := net.Dial("tcp", m.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn.(*net.TCPConn)
}

// converse sends the text in parts of that size, and returns every response.
func (m *mirror) converse(t *testing.T, text string, part int) []string {
	conn := m.dial(t)
	go func() {
		for chunk := range slices.Chunk([]byte(text), part) {
			_, _ = conn.Write(chunk) // The server may have refused the rest.
		}
		_ = conn.CloseWrite()
	}()
	return responses(conn)
}

var totalTime = regexp.MustCompile(`^total;dur=\d+\.\d$`)

// responses leaves out what HTTP and JSON give no meaning.
func responses(from io.Reader) (all []string) {
	for lines := bufio.NewReader(from); ; {
		response, err := http.ReadResponse(lines, nil)
		if err != nil {
			return all
		}
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		var body any = string(text)
		_ = json.Unmarshal(text, &body)
		dated := response.Header.Get("Date") != ""
		if took := response.Header["Server-Timing"]; len(took) == 1 && totalTime.MatchString(took[0]) {
			took[0] = "some"
		}
		response.Header.Del("Date")
		response.Header.Del("Content-Length")
		all = append(all, fmt.Sprintln(response.Status, response.Header, dated, "closes:", response.Close, body))
	}
}

func request(method, body string, headers ...string) string {
	return fmt.Sprintf("POST /rootfence.v1.%s HTTP/1.1\r\nHost: fence\r\nContent-Type: application/json\r\n"+
		"%sContent-Length: %d\r\n\r\n%s", method, strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

var (
	hotCommit   = request("Sink/Commit", `{"token":"t","key":"k","payload":"AAEC"}`, "Rootfence-Service: mail")
	hotRequests = []string{
		hotCommit,
		request("Sink/Commit", `{"key":"!refused"}`),
		request("Sink/Commit", `{"key":"!refused too"}`, "Connect-Protocol-Version: 1", "Accept-Encoding: gzip"),
		request("Sink/Commit", `{"payload":"`+strings.Repeat("QUJD", 5000)+`"}`),
		request("Sink/Admit", `{"token":"t","give_up":true}`, "Authorization: bearer  secret"),
		request("Sink/CheckPermit", `{"permit":"p"}`, "Connection: keep-alive"),
		request("Sink/Settle", `{"permit":"p","outcome":"committed"}`, "Authorization: Bearer other"),
		request("Authority/Spawn", `{"token":"t","carriers":[{"name":"\u00e9","services":["a"]}]}`),
		strings.ReplaceAll(hotCommit, "\r\n", "\n"),
		request("Sink/Commit", "{}", "rootfence-service: a", "Rootfence-Service: b", "ROOTFENCE-SERVICE: c"),
	}
	// The connection goes on after each of these, and ends with each of the last.
	coldRequests = []string{
		request("Sink/Commit", `{"kye":"k"}`), request("Sink/Commit", `{"key":null}`), request("Sink/Commit", ""),
		request("Sink/Commit", `{"payload":"`+strings.Repeat("QUJD", 10_000)+`"}`),
		request("Sink/Commit", "{}", "Content-Encoding: br"), request("Sink/Commit", "{}", "Expect: 100-continue"),
		request("Sink/Commit", "{}", "Connect-Timeout-Ms: soon"), request("Sink/Commit?a=b", "{}"),
		request("Sink/Commit", "{}", "Connect-Protocol-Version: 2"), request("Sink/Comit", "{}"),
		request("Sink/Commit", "{}", "Long: "+strings.Repeat("x", 6000)), "GET / HTTP/1.1\r\nHost: proxy\r\n\r\n",
		request("Sink/Commit", "2\r\n{}\r\n0\r\n\r\n", "Transfer-Encoding: chunked"),
		strings.Replace(hotCommit, "fence\r", "proxy\r", 1), strings.Replace(hotCommit, "json", "proto", 1),
		"\r\n" + hotCommit,
	}
	lastRequests = []string{
		request("Sink/Commit", "{}", "Connection: close"), strings.Replace(hotCommit, "HTTP/1.1", "HTTP/1.0", 1),
		request("Sink/Commit", "{}", "Content-Length: 1"), request("Sink/Commit", "{}", "Bad Name: x"),
		request("Sink/Commit", "{}", "Host: again"), request("Sink/Commit", "{}", "Value: \x01"),
		strings.Replace(hotCommit, "Host: fence\r\n", "", 1), hotCommit[:len(hotCommit)-3], hotCommit[:40], "x\r\n",
	}
)

func sameAnswers(t *testing.T, hot, cold *mirror, text string, part int) []string {
	t.Helper()
	got, want := hot.converse(t, text, part), cold.converse(t, text, part)
	for i, answer := range append(got, "nothing") {
		if connects := append(want, "nothing")[i]; answer != connects {
			t.Fatalf("answer %d to %.600q is\n%.600s\nand Connect's\n%.600s", i, text, answer, connects)
		}
	}
	return got
}

func TestHotAnswersEqualConnects(t *testing.T) {
	hot, cold := serveMirror(t, true, nil), serveMirror(t, false, nil)
	const whole = 1 << 20
	all := sameAnswers(t, hot, cold, strings.Join(hotRequests, ""), whole)
	if served := hot.viaWeb.Load(); len(all) != len(hotRequests) || served != 1 {
		t.Errorf("%d requests got %d answers, and net/http saw %d", len(hotRequests), len(all), served)
	}
	for _, answer := range all {
		if strings.Contains(answer, "Server-Timing:[some]") != strings.HasPrefix(answer, "200 ") {
			t.Errorf("all successes, and only those, should say how long they took: %.300s", answer)
		}
	}
	for _, other := range coldRequests {
		for _, part := range []int{whole, 61} {
			if got := sameAnswers(t, hot, cold, hotCommit+other+hotCommit+hotCommit+other, part); len(got) < 5 {
				t.Errorf("with %.200q, the answers are %.200q", other, got)
			}
		}
	}
	for _, last := range lastRequests {
		sameAnswers(t, hot, cold, hotCommit+last, whole)
	}
}

// takeTurns makes enough hot calls for a loan, and then sends the text. It returns the responses to the text.
func (m *mirror) takeTurns(t *testing.T, text string, part int) []string {
	conn := m.dial(t)
	lines := bufio.NewReader(conn)
	for range rpcserver.LendAfter + 1 {
		fmt.Fprint(conn, hotCommit)
		response, err := http.ReadResponse(lines, nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	for chunk := range slices.Chunk([]byte(text), part) {
		_, _ = conn.Write(chunk) // A failure shows in the responses.
	}
	return responses(lines)
}

func TestALoopsAnswersEqualConnects(t *testing.T) {
	hot, cold := serveMirror(t, true, nil), serveMirror(t, false, nil)
	for _, other := range slices.Concat(hotRequests, coldRequests) {
		for _, part := range []int{1 << 20, 61} {
			text := other + hotCommit + lastRequests[0]
			got, want := hot.takeTurns(t, text, part), cold.takeTurns(t, text, part)
			if len(got) < 3 || !slices.Equal(got, want) {
				t.Errorf("the answers to %.200q are\n%.600q\nand Connect's\n%.600q", other, got, want)
			}
		}
	}
}

func FuzzHotAnswersEqualConnects(f *testing.F) {
	for _, text := range slices.Concat(hotRequests, coldRequests, lastRequests) {
		f.Add(text)
	}
	hot, cold := serveMirror(f, true, nil), serveMirror(f, false, nil)
	f.Fuzz(func(t *testing.T, text string) {
		// A server that closes with bytes unread resets the connection, which may lose its answers.
		if len(text) < 2<<10 {
			sameAnswers(t, hot, cold, hotCommit+text, 1<<20)
		}
	})
}

// hangUpFor sends the request on one new connection after another, and leaves before each answer.
// It reports whether one was refused within that time.
func (m *mirror) hangUpFor(t *testing.T, limit time.Duration, request string) (refused bool) {
	for began := time.Now(); !refused && time.Since(began) < limit; {
		conn := m.dial(t)
		fmt.Fprint(conn, request)
		_ = conn.CloseWrite()
		all := responses(conn)
		if conn.Close(); len(all) != 1 {
			t.Fatalf("a call got %q", all)
		}
		refused = strings.HasPrefix(all[0], "429")
	}
	return refused
}

func TestOnlyKnownCallersThatKeepHangingUpGetCallsRefused(t *testing.T) {
	m, slow := serveMirror(t, true, make(chan func())), "Rootfence-Service: "+tooSlow
	if m.hangUpFor(t, time.Second, request("Sink/Commit", `{"token":"none"}`, slow)) {
		t.Error("callers with no credential got a call refused")
	}
	if !m.hangUpFor(t, time.Minute, request("Sink/Admit", "{}", "Authorization: Bearer k", slow)) {
		t.Error("no call was refused")
	}
}

func TestAStopAnswersTheHotCallsUnderWay(t *testing.T) {
	m := serveMirror(t, true, make(chan func(), 1))
	idle, busy := m.dial(t), m.dial(t)
	fmt.Fprint(idle, hotCommit)
	(<-m.held)()
	// A caller that reads "Connection: close" concludes that its later requests were not served.
	fmt.Fprint(busy, hotCommit+strings.Replace(hotCommit, "fence\r", "proxy\r", 1))
	answer := <-m.held
	m.api.SendAway() // The port goes on, as a node's does while its last effects settle.
	if got, err := io.ReadAll(idle); err != nil || !strings.HasPrefix(string(got), "HTTP/1.1 200") {
		t.Errorf("the idle connection got %q, and ended with %v", got, err)
	}
	answer()
	if got := responses(busy); len(got) != 1 || !strings.HasPrefix(got[0], "200") {
		t.Errorf("the call under way got %q", got)
	}
}

func TestAStopEndsLentConnectionsOnceTheirCallsAreAnswered(t *testing.T) {
	const calls = rpcserver.LendAfter + 2
	m := serveMirror(t, true, make(chan func(), 1))
	idle, busy := m.dial(t), m.dial(t)
	for _, conn := range slices.Repeat([]net.Conn{idle, busy}, calls) {
		fmt.Fprint(conn, hotCommit)
		(<-m.held)()
	}
	fmt.Fprint(busy, hotCommit)
	answer := <-m.held
	m.api.SendAway()
	if got, err := io.ReadAll(idle); err != nil || strings.Count(string(got), "HTTP/1.1 200") != calls {
		t.Errorf("the idle connection got %q, and ended with %v", got, err)
	}
	answer()
	if got, err := io.ReadAll(busy); err != nil || strings.Count(string(got), "HTTP/1.1 200") != calls+1 {
		t.Errorf("the busy connection got %q, and ended with %v", got, err)
	}
}

package edge_test

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

// inFrames opens one connection, and returns what makes a batched call on it.
func (s *site) inFrames(url string) func(key, service string, op framing.Op, request []byte) *apiv1.SinkAnswer {
	host := strings.TrimPrefix(url, "https://")
	conn := must(tls.Dial("tcp", host, s.access.TLS))
	s.t.Cleanup(func() { conn.Close() })
	must(framing.Upgrade(conn, host, ""))
	frames := framing.NewReader(conn, 1<<10, framing.MaxReply)
	return func(key, service string, op framing.Op, request []byte) *apiv1.SinkAnswer {
		batch := framing.AppendService(framing.AppendBatched(nil, op, 1, request), service)
		both := framing.Append(framing.Append(nil, framing.Key, 0, []byte(key)), framing.SinkBatch, 0, batch)
		var got apiv1.SinkAnswers
		_ = s.settled(func() error { // The answer has the error.
			must(conn.Write(both))
			check(proto.Unmarshal(must(frames.Next()).Body, &got))
			return reason.FromProto(got.Answers[0].Error)
		})
		return got.Answers[0]
	}
}

func TestOneConnectionOfFramesWithBadCallsAndChangingKeys(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{TLS: true})
	key, token := s.serviceKey("billing"), localtest.Carrier(t, s.operator, "run", "billing")
	sink := slices.IndexFunc(s.File.Nodes, func(n client.ClusterNode) bool { return n.Hosts("billing") })
	var checks []func() *apiv1.SinkAnswer
	for _, url := range []string{s.EdgeURLs("")[0], s.File.Nodes[sink].URL} {
		expect := func(want reason.Reason, got *apiv1.SinkAnswer) {
			t.Helper()
			if got.Error.GetReason() != string(want) || got.SizeVT() > 1<<10 {
				t.Errorf("%s: got %.200v in %d bytes, and want %q", url, got, got.SizeVT(), want)
			}
		}
		call, admit := s.inFrames(url), must(admission(token, url).MarshalVT())
		permit := call(key, "billing", framing.Admit, admit).Permit
		ask := must((&apiv1.CheckPermitRequest{Permit: permit}).MarshalVT())
		expect(reason.Unauthenticated, call("", "billing", framing.Check, ask))
		expect(reason.Unauthenticated, call(key+strings.Repeat("\xff", 1<<20), "billing", framing.Check, ask))
		expect(reason.Invalid, call(key, "billing", framing.Admit, append(admit, "\x92\x80\x80\x80\x80\x01\x01k"...)))
		// A batch names its service once, so answers that repeated the name could fill all memory.
		if got := call("", strings.Repeat("x", 1<<20), framing.Check, ask); got.Error == nil || got.SizeVT() > 1<<10 {
			t.Errorf("%s: a long name got %.200v in %d bytes", url, got, got.SizeVT())
		}
		expect("", call(key, "billing", framing.Check, ask))
		checks = append(checks, func() *apiv1.SinkAnswer { return call(key, "billing", framing.Check, ask) })
	}
	must(s.operator.Cluster(client.Options{}).RevokeKey(t.Context(), &apiv1.RevokeKeyRequest{Name: "billing"}))
	for _, again := range checks {
		localtest.Eventually(t, func() error {
			if got := again(); got.Error.GetReason() != string(reason.Unauthenticated) {
				return fmt.Errorf("a revoked key on an old connection gets %v", got)
			}
			return nil
		})
	}
}

package sim

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// trace is a running hash of every frame and answer, with its time.
type trace uint64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (t *trace) add(at time.Duration, who uint64, data []byte) {
	const prime = 1099511628211
	for _, word := range [...]uint64{uint64(at), who, uint64(crc32.Checksum(data, castagnoli))} {
		*t = (*t ^ trace(word)) * prime
	}
}

// note counts something that happened, and logs it with its details.
func (w *world) note(what string, details ...any) {
	w.counts[what]++
	if w.log != nil {
		fmt.Fprintf(w.log, "%10.6f %s %v\n", w.now.Seconds(), what, details)
	}
}

// logHandler notes what a node logs. Those are the moments at which its state
// changes shape, so they are also when a fault lies in wait.
type logHandler struct {
	node  *node
	attrs []slog.Attr
}

func (logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (h logHandler) WithGroup(string) slog.Handler                  { return h }

func (h logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return logHandler{h.node, slices.Concat(h.attrs, attrs)}
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	attrs := slices.Clone(h.attrs)
	record.Attrs(func(a slog.Attr) bool {
		attrs = append(attrs, a)
		return true
	})
	h.node.w.note("log: "+record.Message, h.node.id, attrs)
	h.node.w.ambush(h.node)
	return nil
}

func (w *world) logCall(through *node, to topology.GroupID, request, answer proto.Message, err error) {
	fmt.Fprintf(w.log, "%10.6f call through %d to %s: %s{%.200s} -> {%.200s} %v\n",
		w.now.Seconds(), through.id, w.layout.Group(to).Name, proto.MessageName(request).Name(), request, answer, err)
}

// describeReplicas says where each replica stands, to explain a lack of progress.
func (w *world) describeReplicas() string {
	var text strings.Builder
	for _, g := range w.layout.Groups {
		fmt.Fprintf(&text, "%s should be on %v\n", g.Name, g.Members)
		for _, n := range w.nodes {
			if s := n.status(g.ID); s.Role != "" {
				fmt.Fprintf(&text, "  node %d, map %d: %+v\n", n.id, n.state.Map.Version, s)
			}
		}
	}
	return text.String()
}

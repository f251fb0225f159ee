package measure

import (
	"math"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/raw"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	// bestOver is the length, in seconds, of the stretch that gives the best rate.
	bestOver = 3
	// Live traffic is normal again at the first of normalFor seconds whose p99s are all within normalRatio of calm.
	normalFor   = 3
	normalRatio = 2
)

// Span is the whole seconds from From up to, but not including, Until.
type Span struct {
	From  int `json:"from_s"`
	Until int `json:"until_s"`
}

// overloads returns the seconds in which each overload is at its full rate.
func overloads(w *workload.Workload) (spans []Span) {
	for _, o := range w.Overloads {
		full := float64(o.At + o.Ramp)
		spans = append(spans, Span{int(math.Ceil(full)), int(min(full+float64(o.For), float64(w.Duration)))})
	}
	return spans
}

func (t *taker) inFlood(due record.Time) bool {
	return slices.ContainsFunc(t.w.Floods, func(f workload.Flood) bool {
		return due >= t.Start+f.At.Duration() && due < t.Start+(f.At+f.For).Duration()
	})
}

// takeRequest counts an effect or a spawn in the seconds in which it was sent and confirmed.
func (t *taker) takeRequest(s *Samples, r record.Request, answer record.Answer, excess bool) {
	if r.Sent < t.Start || r.Sent >= t.End {
		return
	}
	if excess {
		t.second(s, r.Sent).Excess++
	}
	if excess && answer == record.Unsent {
		// No stream would take it. That is a refusal too, and a slow one.
		t.second(s, r.Sent).HeldBack++
		s.Waits[refusal].Add(max(r.Done-r.Sent, raw.Patience))
		return
	}
	t.second(s, r.Sent).Sent++
	switch {
	case answer == record.Confirmed && r.Done < t.End:
		t.second(s, r.Done).Confirmed++
	case excess && (answer == record.Refused || answer == record.Uncertain):
		s.Waits[refusal].Add(r.Done - r.Sent)
	}
}

// rates returns how many effects and spawns were sent, and how many confirmed, in the average second.
func rates(seconds []Second) (sent, confirmed Value) {
	for _, second := range seconds {
		sent, confirmed = sent+Value(second.Sent), confirmed+Value(second.Confirmed)
	}
	return ratio(sent, Value(len(seconds))), ratio(confirmed, Value(len(seconds)))
}

// addExcess adds the measures of floods and overloads. Calm is the live p99 before them.
func (s *Samples) addExcess(m map[string]Value, calm Value) {
	var best, backToNormal, loss Value
	for from := range max(len(s.Seconds)-bestOver+1, 0) {
		_, confirmed := rates(s.Seconds[from : from+bestOver])
		best = max(best, confirmed)
	}
	var overloaded []Second
	for _, span := range s.Overloads {
		if span.From < span.Until {
			overloaded = append(overloaded, s.Seconds[span.From:span.Until]...)
			backToNormal = max(backToNormal, untilNormal(s.Seconds[span.Until:], calm))
		}
	}
	sent, confirmed := rates(overloaded)
	if len(overloaded) > 0 {
		loss = 1 - ratio(confirmed, best)
	}
	m["best_confirmed_per_second"], m["overload_loss_fraction"] = best, loss
	m["overload_sent_per_second"], m["overload_confirmed_per_second"] = sent, confirmed
	whole := sum(s.Seconds)
	m["excess_held_back_fraction"] = ratio(Value(whole.HeldBack), Value(whole.Excess))
	m["back_to_normal_ms"] = backToNormal
	m["refusal_p50_ms"], m["refusal_p99_ms"] = s.Waits[refusal].Percentile(50), s.Waits[refusal].Percentile(99)
	m["live_flood_p99_ms"] = s.Waits[flooded].Percentile(99)
	m["flood_p99_ratio"] = ratio(s.Waits[flooded].Percentile(99), calm)
}

func untilNormal(after []Second, calm Value) Value {
	normal := 0
	for i, second := range after {
		normal++
		if second.Live.Percentile(99) > normalRatio*calm {
			normal = 0
		}
		if normal == normalFor {
			return millis(time.Duration(i+1-normalFor) * time.Second)
		}
	}
	return Infinite
}

package record

import "time"

// CallerKind is how an effect was sent.
type CallerKind uint8

// The kinds of caller.
const (
	GoClient CallerKind = iota
	Frames
	JSON
	Proxied
)

func (k CallerKind) String() string { return [...]string{"go_client", "frames", "json", "proxied"}[k] }

// Sending says how one live effect's last attempt was sent.
type Sending struct {
	Effect EffectID
	Kind   CallerKind
	// Queued is how long its attempts waited for a free connection.
	Queued time.Duration
}

// sendingEvery keeps the sendings small beside the effects.
const sendingEvery = 8

// NoteSending keeps a sample of them.
func (r *Record) NoteSending(s Sending) {
	if s.Effect%sendingEvery == 0 {
		_, kept := r.Sendings.Add()
		*kept = s
	}
}

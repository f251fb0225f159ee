package pause

import (
	"context"
	"sync"
	"time"
)

// Pace holds some background work to a number of bytes a second. It is safe for concurrent use.
type Pace struct {
	BytesPerSecond int64

	mu  sync.Mutex
	due time.Time
}

// shortest is the least that a Pace sleeps, so that many small reads share one wake-up.
const shortest = 100 * time.Millisecond

// After waits for as long as that many bytes may take. Idle time earns no burst. It reports false once ctx has ended.
func (p *Pace) After(ctx context.Context, bytes int) bool {
	p.mu.Lock()
	now := time.Now()
	if p.due.Before(now) {
		p.due = now
	}
	p.due = p.due.Add(time.Duration(bytes) * time.Second / time.Duration(p.BytesPerSecond))
	wait := p.due.Sub(now)
	p.mu.Unlock()
	if wait < shortest {
		return ctx.Err() == nil
	}
	return For(ctx, wait)
}

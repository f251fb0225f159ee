package httpguard

// LimitRoom gives a proxy no memory for large bodies, and so much disk.
func LimitRoom(disk int64) func(*Proxy) {
	return func(p *Proxy) { p.room.memory.limit, p.room.disk.limit = 0, disk }
}

// FillDisk makes a proxy find its disk nearly full.
func FillDisk(p *Proxy) { p.room.freeDisk = func() int64 { return minFreeDisk - 1 } }

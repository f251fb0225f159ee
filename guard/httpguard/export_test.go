package httpguard

// LimitRoom gives a proxy no memory for large bodies, and so much disk.
func LimitRoom(disk int64) func(*Proxy) {
	return func(p *Proxy) { p.room.Memory.Limit, p.room.Disk.Limit = 0, disk }
}

// FillDisk makes a proxy find its disk nearly full.
func FillDisk(p *Proxy) { p.room.FreeDisk = func() int64 { return 1 << 20 } }

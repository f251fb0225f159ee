package httpguard

// LimitRoom gives a proxy no memory for large bodies, and so much disk.
func LimitRoom(disk int64) func(*Proxy) {
	return func(p *Proxy) { p.room.Memory.Limit, p.room.Disk.Limit = 0, disk }
}

// FreeDisk makes a proxy find so many bytes free.
func FreeDisk(bytes int64) func(*Proxy) {
	return func(p *Proxy) { p.room.FreeDisk = func() int64 { return bytes } }
}

// DiskUsed returns what large bodies have of the proxy's disk.
func (p *Proxy) DiskUsed() int64 { return p.room.Disk.Used() }

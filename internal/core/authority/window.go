package authority

// window bounds how much work of one kind is under way. The rest waits, in order. A nil window has no bound.
type window struct {
	limit, used int
	waiting     []windowed
}

type windowed struct {
	size  int
	start func(leave func())
}

// hasRoom reports that work would start at once, after other work of that size.
func (w *window) hasRoom(ahead int) bool {
	return w == nil || len(w.waiting) == 0 && w.used+ahead < w.limit
}

// admit calls start, now or once there is room. The work calls leave when it has ended.
func (w *window) admit(size int, start func(leave func())) {
	if w == nil {
		start(func() {})
		return
	}
	w.waiting = append(w.waiting, windowed{size, start})
	w.fill()
}

func (w *window) fill() {
	for len(w.waiting) > 0 && w.used < w.limit {
		next := w.waiting[0]
		w.waiting[0], w.waiting = windowed{}, w.waiting[1:]
		w.used += next.size
		next.start(func() {
			w.used -= next.size
			w.fill()
		})
	}
}

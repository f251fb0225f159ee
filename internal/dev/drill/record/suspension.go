package record

import "slices"

// Suspension is a stretch of time in which nothing may commit at some services.
type Suspension struct {
	// Services has positions in Record.Services. None means all.
	Services          []int
	Acked, ResumeSent Time
}

// Forbids reports that all of the time between from and to is within the suspension of the service.
func (s Suspension) Forbids(service int, from, to Time) bool {
	return from > s.Acked && to < s.ResumeSent && (len(s.Services) == 0 || slices.Contains(s.Services, service))
}

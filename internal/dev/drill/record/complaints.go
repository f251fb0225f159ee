package record

import (
	"cmp"
	"slices"
	"strings"
	"sync"
)

// The promises, by their numbers in docs/development/drill.md.
const (
	// Progress is not a promise: a run with too little success proves none of them.
	Progress = iota
	NothingAfterAck
	LedgerComplete
	CertificateComplete
	BucketsTrue
	LiveUndisturbed
	ExactlyOnce
	LeaseRespected
)

// Complaint is one kind of breach, with how often it happened.
type Complaint struct {
	// Promise is the number of the broken promise, or 0 for a run that proves too little.
	Promise int    `json:"promise"`
	What    string `json:"what"`
	Count   int    `json:"count"`
	// Examples has the evidence for the first few.
	Examples []string `json:"examples"`
}

const maxExamples = 5

// Complaints collects breaches from many goroutines, in bounded space.
type Complaints struct {
	mu   sync.Mutex
	list []Complaint
}

// Add notes one breach. Example is called only while evidence is still wanted.
func (c *Complaints) Add(promise int, what string, example func() string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := slices.IndexFunc(c.list, func(known Complaint) bool { return known.What == what })
	if at < 0 {
		at, c.list = len(c.list), append(c.list, Complaint{Promise: promise, What: what})
	}
	complaint := &c.list[at]
	complaint.Count++
	if len(complaint.Examples) < maxExamples {
		complaint.Examples = append(complaint.Examples, example())
	}
}

// List returns the complaints, in the order of the promises.
func (c *Complaints) List() []Complaint {
	c.mu.Lock()
	defer c.mu.Unlock()
	list := append([]Complaint{}, c.list...)
	slices.SortFunc(list, func(a, b Complaint) int {
		return cmp.Or(a.Promise-b.Promise, strings.Compare(a.What, b.What))
	})
	return list
}

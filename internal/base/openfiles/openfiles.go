// Package openfiles bounds the files that calls keep open besides their callers' connections: the connections to
// upstreams, and the bodies on disk. A limit on connections cannot, since an effect outlives its caller.
package openfiles

import (
	"math"
	"sync"
	"syscall"

	"github.com/rootfence/rootfence/internal/base/share"
)

// callsPart of the limit is for calls. An edge gives its callers three quarters, and needs a few files of its own.
const callsPart = 5

// Limit returns the process's limit on open files.
func Limit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return int(min(files.Cur, math.MaxInt32))
}

// ForCalls returns the budget that all services of the process share.
var ForCalls = sync.OnceValue(func() *Budget { return NewBudget(Limit() / callsPart) })

// Budget is a number of files, which its accounts divide by share.Fits. It is safe for concurrent use.
type Budget struct {
	limit int

	mu   sync.Mutex
	used int
}

// NewBudget returns a budget of that many files.
func NewBudget(limit int) *Budget { return &Budget{limit: limit} }

// Account counts the files of one holder, such as a service.
type Account struct {
	budget *Budget
	own    int
}

// NewAccount returns an account without files. It needs no closing.
func (b *Budget) NewAccount() *Account { return &Account{budget: b} }

// Take counts one more file, and reports false if there is no room for it.
func (a *Account) Take() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !share.Fits(1, a.own, b.used, b.limit) {
		return false
	}
	a.own, b.used = a.own+1, b.used+1
	return true
}

// GiveBack returns a file that Take gave.
func (a *Account) GiveBack() {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	a.own, b.used = a.own-1, b.used-1
}

// Most returns half of what the other accounts leave, past which Take refuses.
func (a *Account) Most() int {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return (b.limit - b.used + a.own) / 2
}

package archive

import (
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// passesPerAfter is how often in Config.After a partition looks for old rows.
const passesPerAfter = 8

// moveOldRows gives the only copy of live rows to no store that is in doubt.
func (w *Worker) moveOldRows() {
	sealed := w.host.Stream.state.Sealed > w.sealedBefore
	if w.notReady() != nil || !w.auditor.passed || !sealed {
		w.end(&w.age, w.config.period(), nil)
		return
	}
	w.host.MoveOld(func(entry *pb.ArchiveEntry, passEnded bool, err error) {
		end := func() {
			if passEnded {
				w.end(&w.age, max(w.config.After/passesPerAfter, minPeriod), err)
			} else {
				w.end(&w.age, 0, err)
			}
		}
		if entry == nil {
			end()
		} else {
			w.Propose(entry, end)
		}
	})
}

// Run does work that reads the archive, off the group's goroutine, and then calls done. Unlike a Fetch it has no
// deadline and no cache, and the caller bounds how much is under way.
func (w *Worker) Run(work func(Folder), done func()) {
	folder := w.folder
	w.start(readPoll, func() { work(folder) }, done)
}

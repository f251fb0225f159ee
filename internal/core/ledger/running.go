package ledger

// runningTallies follows the rows of a root that is too busy to add them up on demand.
type runningTallies struct {
	*tallySet
	// behind says that the rows after the sequence through are not in the set yet.
	behind  bool
	through uint64
	weight  int64
}

// keepTallying takes the row that was just appended. The rows before a root became hot are added a few
// with each new one, since adding them all would keep the partition from its work for milliseconds.
func (rl *RootLedger) keepTallying(row *Row) {
	l := rl.ledger
	running := l.cache.running[rl]
	if running != nil && !running.behind {
		running.add(row)
		l.cache.reweighRunning(running)
		return
	}
	if running == nil {
		running = &runningTallies{behind: true}
		l.cache.running[rl], rl.hot = running, true
	}
	rows := rl.Rows()
	if running.tallySet == nil || running.through < l.stored {
		running.tallySet, running.through = rows.stored.tallyStored(rows.root, rows.plan)
		running.lastChained = &l.lastChained
	}
	left := rowsPerSkip
	rows.scanPending(running.through, func(earlier *Row) bool {
		running.through, left = earlier.Sequence, left-1
		return running.add(earlier) && left > 0
	})
	running.behind = running.through < row.Sequence
	l.cache.reweighRunning(running)
}

// currentTallies returns the tallies of all the root's rows, or nil if they are not at hand.
func (rl *RootLedger) currentTallies() *tallySet {
	if rl.hot {
		if running := rl.ledger.cache.running[rl]; !running.behind {
			return running.tallySet
		}
	}
	return nil
}

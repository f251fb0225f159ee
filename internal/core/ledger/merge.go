package ledger

import "slices"

// addToRuns adds entries to a root's runs. Runs are merged as a binary counter
// carries, so there are few of them and an entry is rewritten few times. The work
// is bounded whatever the root's size: a larger merge goes on when later tails are indexed.
//
// It takes and returns one of the head's lists. Bounds describes the entries.
func (w *rootWriter) addToRuns(s *headUpdate, runs []run, fresh []entry, bounds run) []run {
	if len(fresh) == 0 {
		return runs
	}
	budget := max(w.tuning.mergeEntries, 8*uint64(len(fresh)))
	runs, fresh = slices.Clone(runs), w.freshSorter.sort(fresh, 0, 1<<fingerprintBits)

	if last := len(runs) - 1; last > 0 && runs[last].finished() {
		if from, entries := mergeFrom(runs[:last], runs[last].entries, ^uint64(0)); from < last {
			slow := w.newRun(entries, runs[last], runs[from:])
			slow.inputs = uint64(len(runs) - from)
			runs = append(runs, slow)
		}
	}

	from, entries := mergeFrom(runs, uint64(len(fresh)), budget)
	newest := w.newRun(entries, bounds, runs[from:])
	w.writePages(s, &newest, runs[from:], fresh, newest.pages())
	runs = w.replace(runs, from, len(runs), newest)

	for i := len(runs) - 1; i >= 0; i-- {
		if r := &runs[i]; !r.finished() {
			first := i - int(r.inputs)
			w.writePages(s, r, runs[first:i], nil, budget/entriesPerPage+1)
			if r.writtenPages == r.pages() {
				r.inputs = 0
				runs = w.replace(runs, first, i)
			}
			i = first
		}
	}
	return runs
}

// mergeFrom returns where the runs start that newer entries should be merged
// with, and the size of the result, which only the newer entries take past limit.
func mergeFrom(runs []run, newer, limit uint64) (from int, entries uint64) {
	for from, entries = len(runs), newer; from > 0; from-- {
		r := &runs[from-1]
		if !r.finished() || r.entries >= 2*entries || entries+r.entries > limit {
			break
		}
		entries += r.entries
	}
	return from, entries
}

// newRun returns one whose bounds take in those of all the others.
func (w *rootWriter) newRun(entries uint64, newest run, older []run) run {
	w.after.lastRun++
	r := run{id: w.after.lastRun, entries: entries, after: newest.after, last: newest.last}
	r.newestStamp = newest.newestStamp
	for _, o := range older {
		r.after, r.newestStamp = min(r.after, o.after), max(r.newestStamp, o.newestStamp)
	}
	return r
}

// replace is slices.Replace, and leaves the old runs' pages for the next checkpoint to delete.
func (w *rootWriter) replace(runs []run, from, to int, with ...run) []run {
	for _, r := range runs[from:to] {
		w.after.replaced = append(w.after.replaced, run{id: r.id, entries: r.entries})
	}
	return slices.Replace(runs, from, to, with...)
}

// writePages writes count more pages of a run, and the rest of their group, from stored runs and newer entries.
func (w *rootWriter) writePages(s *headUpdate, out *run, inputs []run, fresh []entry, count uint64) {
	cursors := make([]cursor, len(inputs)+1)
	for i := range inputs {
		cursors[i].run = &inputs[i]
	}
	cursors[len(inputs)].rest = fresh
	first, end := out.writtenPages, out.writtenPages+count
	end = min((end+pagesPerGroup-1)/pagesPerGroup*pagesPerGroup, out.pages())
	for number := first; number < end; number++ {
		from, to := out.pageStart(number), out.pageStart(number+1)
		w.page = w.page[:0]
		for i := range cursors {
			w.page = cursors[i].take(w.history.state, from, to, w.page)
		}
		page := w.pageSorter.sort(w.page, from, to)
		w.value = appendPage(w.value[:0], page, out.after)
		w.out.Set(pageKey(out.id, number), w.value)
		s.filters = append(s.filters, pageFilter{run: out.id, page: number, filter: newFilter(page)})
		// A merge that format 1 began may resume within a group, which then gets no record.
		inGroup := number%pagesPerGroup + 1
		if (inGroup == pagesPerGroup || number == end-1) && number+1-inGroup >= first {
			w.writeFilters(s.filters[len(s.filters)-int(inGroup):])
		}
	}
	out.writtenPages = end
}

func (w *rootWriter) writeFilters(group []pageFilter) {
	w.value = w.value[:0]
	for _, f := range group {
		w.value = appendFilter(w.value, f.filter)
	}
	w.out.Set(filtersKey(group[0].run, group[0].page/pagesPerGroup), w.value)
}

package ledger

import "slices"

// addToRuns adds sorted entries to a root's runs. Runs are merged as a binary counter
// carries, so there are few of them and an entry is rewritten few times. The work
// is bounded whatever the root's size: a larger merge goes on when later tails are indexed.
func (w *rootWriter) addToRuns(s *headUpdate, fresh []entry) {
	budget := max(w.tuning.mergeEntries, 8*uint64(len(fresh)))
	runs := slices.Clone(s.head.runs)

	if last := len(runs) - 1; last > 0 && runs[last].finished() {
		if from, entries := mergeFrom(runs[:last], runs[last].entries, ^uint64(0)); from < last {
			slow := w.newRun(entries, runs[from].after)
			slow.inputs = uint64(len(runs) - from)
			runs = append(runs, slow)
		}
	}

	from, entries := mergeFrom(runs, uint64(len(fresh)), budget)
	newest := w.newRun(entries, s.head.indexed.sequence)
	if from < len(runs) {
		newest.after = runs[from].after
	}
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
	s.head.runs = runs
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

func (w *rootWriter) newRun(entries, after uint64) run {
	w.after.lastRun++
	return run{id: w.after.lastRun, entries: entries, after: after}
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

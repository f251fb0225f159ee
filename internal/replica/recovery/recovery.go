// Package recovery says where a replica is on its way from a start to taking part in its group.
//
// A State has three parts, which change apart from each other: how far this run of the replica has come, what its
// log has lost, and whether its disk may be an old copy. Only an Event changes a State, and one table says how.
// Package replica decides when an event has happened, and asks the State what it may do.
//
// # Invariants
//
//   - A run joins only from a round of polls, and never while its log is short.
//   - A replica whose log is short answers no poll.
//   - Every run begins suspect.
//   - A run that has halted stays so.
package recovery

// Run is how far one life of a replica has come.
type Run uint8

// The values of Run.
const (
	// Opening has no log yet: it opens, replaces or deletes its store.
	Opening Run = iota
	// Loaded has its log, and has polled nobody.
	Loaded
	// Polling waits for the other members' answers.
	Polling
	// Bypassed is polling, and a majority without it has confirmed a leader since any member last restarted.
	Bypassed
	// Joined takes part in its group.
	Joined
	// Rechecking has joined, and polls again because its log is behind the best that it has heard of.
	Rechecking
	// Absent has left its group, and has no store.
	Absent
	// Halted has met an entry or a leader that it cannot follow. Its node is stopping.
	Halted
)

// Log is what a replica's log is known to lack.
type Log uint8

// The values of Log.
const (
	// Whole has lost nothing, or its loss is covered: the other members are known to have it.
	Whole Log = iota
	// Short has lost entries, and its loss is not covered.
	Short
	// Mending has entries in old segments that its store lacks, since a catch-up was half done.
	Mending
	// ShortMending is both.
	ShortMending
	// Unread is mending, and a segment or store that could not be read may have any entry.
	Unread
	// ShortUnread is unread, and its loss is not covered.
	ShortUnread
)

// Trust is whether the group's disks may all be old copies.
type Trust uint8

// The values of Trust.
const (
	Suspect Trust = iota
	// Copy is suspect, and its own disk is known to be a copy.
	Copy
	Cleared
)

// State is a replica's recovery. The zero value is that of a start on a whole log. It is never stored.
type State struct {
	Run   Run
	Log   Log
	Trust Trust
}

// Event is something that a replica has found or done.
type Event uint8

// The events.
const (
	// RunBegins: the replica starts, comes back to its group, or gives up its store.
	RunBegins Event = iota
	// LogLoaded: the store is open, and the log is replayed.
	LogLoaded
	// RoundBegins: it asks every member anew.
	RoundBegins
	// RoundEnds: enough members have answered, or an operator has vouched.
	RoundEnds
	// FloorReached: its log is as advanced as the best that it has heard of.
	FloorReached
	// LeaderConfirmed: a leader has shown that a majority follows it without this replica.
	LeaderConfirmed
	// PeerRestarted: a member has begun another run. It may have been that leader, or one of its majority.
	PeerRestarted
	// LossFound: the log has lost entries, or the answers no longer cover what could not be read.
	LossFound
	// CatchUpFound: a start has found a catch-up half done.
	CatchUpFound
	// UnreadFound: a segment or the store cannot be read, by an error that may pass.
	UnreadFound
	// CopyFound: a start has found that the disk is a copy.
	CopyFound
	// LossCovered: the members that have answered hold all that this replica may have helped to commit.
	LossCovered
	// Mended: its own store holds all that the group may have committed.
	Mended
	// HistoryShown: an operator, the archive or a member that is not suspect has shown the log to be current.
	HistoryShown
	// MajorityRestarted: most voters have begun another run since this replica was cleared.
	MajorityRestarted
	// Leaves: the group has moved to other nodes, which have all that this replica has.
	Leaves
	// Left: its stores are deleted.
	Left
	// Halts: it cannot apply an entry, or its leader has another history.
	Halts

	events
)

// change maps a part's values to their successors. A value that it lacks stays.
type change[T comparable] map[T]T

func (c change[T]) apply(from T) T {
	if to, changes := c[from]; changes {
		return to
	}
	return from
}

func everyRunTo(to Run) change[Run] {
	return change[Run]{Opening: to, Loaded: to, Polling: to, Bypassed: to, Joined: to, Rechecking: to, Absent: to}
}

var transitions = [events]struct {
	run   change[Run]
	log   change[Log]
	trust change[Trust]
}{
	RunBegins:       {run: everyRunTo(Opening), trust: change[Trust]{Cleared: Suspect}},
	LogLoaded:       {run: change[Run]{Opening: Loaded}},
	RoundBegins:     {run: change[Run]{Loaded: Polling, Joined: Rechecking}},
	RoundEnds:       {run: change[Run]{Loaded: Joined, Polling: Joined, Bypassed: Joined, Rechecking: Joined}},
	FloorReached:    {run: change[Run]{Rechecking: Joined}, trust: change[Trust]{Copy: Suspect}},
	LeaderConfirmed: {run: change[Run]{Polling: Bypassed}},
	PeerRestarted:   {run: change[Run]{Bypassed: Polling}},

	LossFound:    {log: change[Log]{Whole: Short, Mending: ShortMending, Unread: ShortUnread}},
	CatchUpFound: {log: change[Log]{Whole: Mending, Short: ShortMending}},
	UnreadFound: {log: change[Log]{
		Whole: Unread, Mending: Unread, Short: ShortUnread, ShortMending: ShortUnread,
	}},
	LossCovered: {log: change[Log]{Short: Whole, ShortMending: Mending, ShortUnread: Unread}},
	Mended:      {log: change[Log]{Mending: Whole, Unread: Whole}},

	CopyFound:         {trust: change[Trust]{Suspect: Copy}},
	HistoryShown:      {trust: change[Trust]{Suspect: Cleared, Copy: Cleared}},
	MajorityRestarted: {trust: change[Trust]{Cleared: Suspect}},

	Leaves: {
		run:   everyRunTo(Opening),
		log:   change[Log]{Short: Whole, Mending: Whole, ShortMending: Whole, Unread: Whole, ShortUnread: Whole},
		trust: change[Trust]{Cleared: Suspect, Copy: Suspect},
	},
	Left:  {run: change[Run]{Opening: Absent}},
	Halts: {run: everyRunTo(Halted)},
}

// After returns the state that follows an event.
func (s State) After(event Event) State {
	if event == RoundEnds && !s.MayEndRound() {
		return s
	}
	t := &transitions[event]
	return State{t.run.apply(s.Run), t.log.apply(s.Log), t.trust.apply(s.Trust)}
}

// HasJoined reports that a round of polls has ended in this run, so that the replica may vote and acknowledge.
func (s State) HasJoined() bool { return s.Run == Joined || s.Run == Rechecking }

// IsPolling reports that a round of polls is open.
func (s State) IsPolling() bool { return s.Run == Polling || s.Run == Bypassed || s.Run == Rechecking }

// MayEndRound reports that answers or a vouch may let the replica join.
func (s State) MayEndRound() bool { return !s.IsShort() && s.Run != Halted }

// IsShort reports a loss that is not covered. The replica answers no poll, and its node gives up no segment.
func (s State) IsShort() bool { return s.Log == Short || s.Log == ShortMending || s.Log == ShortUnread }

// IsMending reports that an old segment may have entries which the store lacks. The node gives up no segment.
func (s State) IsMending() bool { return s.Log != Whole && s.Log != Short }

// HidesEntries reports that what could not be read may have any entry up to the best that a member has reported.
func (s State) HidesEntries() bool { return s.Log == Unread || s.Log == ShortUnread }

// NeedsCover reports that each answer may change whether the log's loss is covered. What could not be read is covered
// for good only when the replica has joined, since a member that covered it may come back on an old disk.
func (s State) NeedsCover() bool { return s.IsShort() || s.HidesEntries() && !s.HasJoined() }

// IsSuspect reports that nothing has shown the group's disks to be current.
func (s State) IsSuspect() bool { return s.Trust != Cleared }

// IsCopy reports that the disk is known to be a copy, and has not caught up since.
func (s State) IsCopy() bool { return s.Trust == Copy }

func (s State) String() string {
	runs := [...]string{"opening", "loaded", "polling", "bypassed", "joined", "rechecking", "absent", "halted"}
	logs := [...]string{"whole", "short", "mending", "short and mending", "unread", "short and unread"}
	return runs[s.Run] + ", " + logs[s.Log] + ", " + [...]string{"suspect", "a copy", "cleared"}[s.Trust]
}

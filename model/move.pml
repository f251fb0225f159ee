/* A live root's rows move to the archive, while one key is sent again and again. The carrier has two roots, and its row
   may lie under either. The key has a stamp or none, and the clock that calls a stamp timely may say anything.
   The log is the leader's own entries in order. A new leader begins with any prefix of them, and remembers nothing.
   The store may refuse, lose or garble a write, and may fail or garble any read.

   Each -D flag below removes one rule and must produce a counterexample:
     NO_READ_BACK       commit a move without reading its pack back
     MOVE_TAKES_ALL     drop the rows that came during the upload too
     FORGET_UNTIMELY    keep no fingerprint of a row whose stamp the move does not cover
     NEWEST_IS_FRESH    take the newest stamp that has moved for a fresh one
     ONLY_BIRTH_ROOT    ask the archive only about the carrier's first root
     SILENCE_IS_ABSENCE take a failed or garbled read for a proof that the key is new
     STALE_FINDING      let Apply believe a finding from before a later move */

#define ROOTS 2
#define CALLS 3

mtype = { ADMIT, MOVE };
/* An admission has whether it is fresh, and the number of moves that its finding covers.
   A move has its root, and whether its pack has the row. */
chan log = [4] of { mtype, bit, byte };

byte stamp;             /* the key's, or 0 */
bool timely;            /* whether the row's own time makes its stamp count */
bool here[ROOTS];       /* the row is on the nodes */
bool print[ROOTS];      /* only its fingerprint is */
byte newest[ROOTS];     /* the newest stamp that has moved */
bool stored[ROOTS];     /* a committed pack has the row, and is sound */
byte moves, effects, term, underWay;

#define LOCAL (here[0] || here[1])
#ifdef NEWEST_IS_FRESH
#define COVERED(r) (stamp != 0 && stamp < newest[r])
#else
#define COVERED(r) (stamp != 0 && stamp <= newest[r])
#endif
#ifdef ONLY_BIRTH_ROOT
#define ASKS(r) (r == 0 && (print[r] || COVERED(r)))
#else
#define ASKS(r) (print[r] || COVERED(r))
#endif
#ifdef STALE_FINDING
#define CURRENT(covers) true
#else
#define CURRENT(covers) (covers == moves)
#endif

proctype caller() {
  byte calls, mine, covers;
  bool found;
  do
  :: atomic { calls < CALLS -> calls++; mine = term; covers = 255; found = false };
screen:
     atomic {
       if
       :: mine != term || full(log)
       :: mine == term && (LOCAL || found) -> assert(effects == 1)      /* the first answer */
       :: mine == term && !LOCAL && !found && covers != moves && (ASKS(0) || ASKS(1)) ->
          covers = moves;
          if
          :: found = ASKS(0) && stored[0] || ASKS(1) && stored[1]; goto fetched
#ifdef SILENCE_IS_ABSENCE
          :: goto fetched
#else
          :: assert(print[0] || print[1] || stamp <= newest[0] || stamp <= newest[1]) /* no fresh key waits */
#endif
          fi
       :: mine == term && !LOCAL && !found && (covers == moves || !(ASKS(0) || ASKS(1))) && nfull(log) ->
          if
          :: log ! ADMIT, underWay == 0, moves; underWay++
          :: covers = moves; goto queued                                /* as one that gives up: it waits for its turn */
          fi
       fi;
       goto answered
     };
fetched:
     skip; goto screen;
queued:
     atomic { if :: mine == term && nfull(log) -> log ! ADMIT, false, covers; underWay++ :: skip fi };
answered:
     skip
  :: else -> break
  od
}

proctype mover() {
  byte tries, mine;
  bit root, has, sound;
  do
  :: atomic { tries < 3 -> tries++; mine = term; if :: root = 0 :: root = 1 fi; has = here[root] };
     atomic {
       if :: sound = true :: sound = false fi;
       if
       :: sound && mine == term && nfull(log) -> log ! MOVE, root, has
#ifdef NO_READ_BACK
       :: !sound && has && mine == term && nfull(log) -> log ! MOVE, root, 2
#endif
       :: skip
       fi
     };
     !(log ?? [MOVE, _, _])                                             /* one move at a time */
  :: else -> break
  od
}

proctype replica() {
  bit first;
  byte second;
end:
  do
  :: atomic {
       log ? ADMIT, first, second -> underWay--;
       if
       :: first || CURRENT(second) && !LOCAL ->
          effects++; assert(effects == 1);                              /* one key is at most one effect */
          if :: here[0] = true :: here[1] = true fi;
          if :: timely = (stamp != 0) :: timely = false fi
       :: else                                                          /* a replay, or it is screened again */
       fi;
       first = 0; second = 0
     }
  :: atomic {
       log ? MOVE, first, second -> moves++;
       if :: newest[first] < 3 -> newest[first]++ :: skip fi;           /* other keys' stamps */
       if
       :: second != 0 ->
          here[first] = false; stored[first] = (second == 1);
#ifndef FORGET_UNTIMELY
          print[first] = !timely;
#endif
          newest[first] = (timely && stamp > newest[first] -> stamp : newest[first])
       :: else ->
#ifdef MOVE_TAKES_ALL
          here[first] = false;
#endif
          skip
       fi;
       first = 0; second = 0
     }
  :: atomic {
       term < 1 -> term++; underWay = 0;
       do :: log ? _, _, _ :: empty(log) -> break od
     }
  od
}

init {
  atomic { if :: stamp = 0 :: stamp = 2 fi; run caller(); run mover(); run replica() }
}

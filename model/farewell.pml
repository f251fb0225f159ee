/* A replica that stops cleanly, and starts again while one of its four peers never answers. Its state is a number
   that grows with each thing that it acknowledges. At any time it may crash, and its disk may go back to any earlier
   state. A peer may restart, and so forget a farewell. Farewells may be lost, or arrive after the next start.
   The members may change once while the replica is away, which a majority without it has to log.

   An operator may vouch for a start on the current disk, whoever has answered.

   A start that every member has answered is safe by the restart rule, and is taken to repair the disk.
   A start that skips the silent peer is safe only on the disk that the replica stopped with.

   Each -D flag below removes one rule and must produce a counterexample:
     FAREWELL_UNSPENT       a peer gives a farewell to every later run
     FAREWELL_ANY_WITNESS   one witness is enough
     FAREWELL_ANY_DISK      the disk is not compared with the farewell
     FAREWELL_THEN_VOTES    the replica goes on acknowledging after its farewell
     FAREWELL_LATE          a peer takes a farewell from a run that it knows to be over
     FAREWELL_UNDER_FLOOR   a replica that is still catching up says farewell
     FAREWELL_ACROSS_MOVE   a peer gives a farewell back after the members have changed
     VOUCH_PASSES_FAREWELL  a vouch takes effect although no witness has answered or stopped */

#define PEERS 3                 /* those that may answer. With the replica, any two are a majority of five */
#define RUNS 3
#define ALL 7
#define BIT(i) (1 << i)

byte truth, disk;               /* what it has acknowledged, and what its disk has */
byte life = 1;                  /* its present run */
bool joined = true, stopped;

byte saidIn, saidDisk, saidTo;  /* the last farewell on the network: its run, state and witnesses */
byte known[PEERS] = 1;          /* the run that each peer has adopted */
byte heldIn[PEERS], heldDisk[PEERS], heldTo[PEERS];
byte knowsMove;                 /* the peers that have logged the change of members */
byte answered, given;           /* the peers that have answered this run, and with its last farewell */
byte gotIn, gotDisk, gotTo;
byte restarted;                 /* the peers that have stopped since this run began */

#ifdef FAREWELL_THEN_VOTES
#define VOTES joined
#else
#define VOTES (joined && !stopped)
#endif
#ifdef FAREWELL_UNDER_FLOOR
#define CAUGHT_UP true
#else
#define CAUGHT_UP (disk == truth)
#endif
#ifdef FAREWELL_LATE
#define TAKES(i) true
#else
#define TAKES(i) (known[i] == saidIn)
#endif
#ifdef FAREWELL_ACROSS_MOVE
#define GIVES(i) true
#else
#define GIVES(i) (!(knowsMove & BIT(i)))
#endif
#ifdef FAREWELL_ANY_WITNESS
#define WITNESSED (given != 0)
#else
#define WITNESSED (given != 0 && (given & gotTo) == gotTo)
#endif
#ifdef FAREWELL_ANY_DISK
#define SAME_DISK true
#else
#define SAME_DISK (disk == gotDisk)
#endif
#ifdef VOUCH_PASSES_FAREWELL
#define SPENT true
#else
#define SPENT (disk != saidDisk || saidIn == 0 || ((answered | restarted) & saidTo) != 0)
#endif

inline forget(i) { heldIn[i] = 0; heldDisk[i] = 0; heldTo[i] = 0 }

inline peer(i) {
  if
  :: (saidTo & BIT(i)) && TAKES(i) -> heldIn[i] = saidIn; heldDisk[i] = saidDisk; heldTo[i] = saidTo
#ifdef FAREWELL_LATE
     ; known[i] = saidIn
#endif
  :: forget(i); known[i] = 0; restarted = restarted | BIT(i)    /* it restarts */
  :: true ->                                                    /* it answers a poll */
     if
#ifndef FAREWELL_UNSPENT
     :: known[i] != life && heldIn[i] != known[i] -> forget(i)
#endif
     :: else
     fi;
     known[i] = life; answered = answered | BIT(i);
     if
     :: heldIn[i] != 0 && GIVES(i) && (given == 0 || heldIn[i] == gotIn) ->
        given = given | BIT(i); gotIn = heldIn[i]; gotDisk = heldDisk[i]; gotTo = heldTo[i]
     :: else
     fi
  fi
}

init {
end:
  do
  :: atomic { peer(0) }
  :: atomic { peer(1) }
  :: atomic { peer(2) }
  :: atomic { VOTES && disk == truth && truth < 2 -> truth++; disk++ }
  :: atomic { VOTES && disk < truth -> disk = truth }           /* it catches up */
  :: atomic { joined && !stopped && CAUGHT_UP && knowsMove == 0 ->
       stopped = true; saidIn = life; saidDisk = disk;
       if :: saidTo = ALL :: saidTo = 3 fi }
  :: atomic { life < RUNS ->                                    /* the next start, on any earlier disk */
       life++; joined = false; stopped = false; answered = 0; restarted = 0; given = 0; gotIn = 0; gotDisk = 0; gotTo = 0;
       if :: disk > 0 -> disk-- :: disk = 0 :: skip fi }
  :: atomic { knowsMove == 0 && (stopped || !joined) ->         /* the silent peer and two others replace peers */
       if :: knowsMove = 3 :: knowsMove = 5 :: knowsMove = 6 fi }
  :: atomic { !joined && (answered == ALL || knowsMove != 0 && given == 0) -> joined = true } /* all members answer */
  :: atomic { !joined && disk == truth && SPENT -> joined = true } /* a vouch */
  :: atomic { !joined && WITNESSED && SAME_DISK -> assert(disk == truth); joined = true }
  od
}

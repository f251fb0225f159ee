/* One replica, whose process is killed and started again, on either of two machines and on any earlier copy of its
   disk. Its state is a number that grows with each thing that it acknowledges. Each machine's memory has the keepsake
   of the last run there, until it reboots. The group has three members or five. A peer may restart, and so forget the
   runs that it has met. The members may change once while the replica is away, which a majority without it has to log.

   A run may also join because every member has answered, or by a pass, and it then catches up. It may join by a
   farewell (farewell.pml). An operator may vouch for the current disk, if the silent peers that have not stopped
   make no majority with it.
   A run that joins by its keepsake must have forgotten nothing.

   Each -D flag below removes one rule and must produce a counterexample:
     KEEPSAKE_ANY_DISK        the disk is not compared with the keepsake
     KEEPSAKE_LATE            the replica acknowledges before it has written the keepsake
     KEEPSAKE_UNDER_FLOOR     a replica that is still catching up leaves one
     KEEPSAKE_ANY_RUN         a peer's answer counts, whichever run it met before
     KEEPSAKE_ONE_PEER        one such peer is enough among five
     KEEPSAKE_ACROSS_MOVE     a peer's answer counts after the members have changed
     KEEPSAKE_AFTER_FAREWELL  a run that says farewell leaves one too */

#define RUNS 4
#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))

byte peers;                     /* 2 or 4 */
byte truth, disk;               /* what it has acknowledged, and what its disk has */
byte life = 1, machine;         /* its present run, and where that is */
bool joined = true, stopped;
byte keptRun[2], keptDisk[2];   /* in each machine's memory */
byte foundRun, foundDisk;       /* what this run took from there as it began */
byte known[4] = 1;              /* the run that each peer has adopted */
byte answered, agreed;          /* the peers that have answered, and those that had last met the keepsake's run */
byte knowsMove;                 /* the peers that have logged the change of members */
byte saidIn;                    /* the run that left a farewell with the first half of the peers */
#define HALF (BIT(peers / 2) - 1)

#ifdef KEEPSAKE_ANY_DISK
#define HAS_ALL true
#else
#define HAS_ALL (disk >= foundDisk)
#endif
#ifdef KEEPSAKE_UNDER_FLOOR
#define CAUGHT_UP true
#else
#define CAUGHT_UP (disk == truth)
#endif
#ifdef KEEPSAKE_ANY_RUN
#define MET(i) true
#else
#define MET(i) (known[i] == foundRun)
#endif
#ifdef KEEPSAKE_ONE_PEER
#define ENOUGH (agreed != 0)
#else
#define ENOUGH (2 * COUNT(agreed) >= peers)
#endif
#ifdef KEEPSAKE_ACROSS_MOVE
#define SAME_MEMBERS(i) true
#else
#define SAME_MEMBERS(i) (!(knowsMove & BIT(i)))
#endif

#define MAY_RUN(i) (i < peers && known[i] != 0 && known[i] != life)
#define UNAWARE (MAY_RUN(0) + MAY_RUN(1) + MAY_RUN(2) + MAY_RUN(3))

inline keep() { keptRun[machine] = life; keptDisk[machine] = disk }

inline peer(i) {
  if
  :: known[i] = 0                                               /* it restarts */
  :: known[i] != life ->                                        /* it answers a poll */
     if :: foundRun != 0 && MET(i) && SAME_MEMBERS(i) -> agreed = agreed | BIT(i) :: else fi;
     known[i] = life;
     if :: !joined -> answered = answered | BIT(i) :: else fi
  fi
}

inline join() { joined = true; answered = 0; agreed = 0; foundRun = 0; foundDisk = 0 }

init {
  if :: peers = 2 :: peers = 4 fi;
end:
  do
  :: atomic { peer(0) }
  :: atomic { peer(1) }
  :: atomic { peers == 4 -> peer(2) }
  :: atomic { peers == 4 -> peer(3) }
  :: atomic { joined && !stopped && disk == truth && truth < 1 -> truth++; disk++
#ifndef KEEPSAKE_LATE
       ; keep()
#endif
     }
  :: atomic { joined && !stopped -> disk = truth }              /* it catches up */
  :: atomic { joined && !stopped && CAUGHT_UP -> keep() }
  :: atomic { joined && !stopped && disk == truth -> stopped = true; saidIn = life
#ifndef KEEPSAKE_AFTER_FAREWELL
       ; keptRun[machine] = 0; keptDisk[machine] = 0
#endif
     }
  :: atomic { life < RUNS ->                                    /* the next start */
       life++; joined = false; stopped = false; answered = 0; agreed = 0;
       if :: machine = 1 - machine :: skip fi;
       if :: disk = 0 :: disk = truth fi;
       if :: foundRun = keptRun[machine]; foundDisk = keptDisk[machine] :: foundRun = 0; foundDisk = 0 fi;
       keptRun[machine] = 0; keptDisk[machine] = 0 }
  :: atomic { knowsMove == 0 && !joined -> knowsMove = BIT(peers / 2 + 1) - 1 }
  :: atomic { !joined && 2 * COUNT(answered) > peers -> join() }                   /* everybody answers, or a pass */
  :: atomic { !joined && knowsMove != 0 -> join() }                                /* the new members answer */
  :: atomic { !joined && saidIn == life - 1 && disk == truth && (answered & HALF) == HALF -> join() }
  :: atomic { !joined && disk == truth && 2 * UNAWARE < peers -> join() }           /* a vouch */
  :: atomic { !joined && ENOUGH && HAS_ALL -> assert(disk == truth); join() }
  od
}

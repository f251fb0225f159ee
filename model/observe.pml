/* Observe mode. An operator turns it on, off and on again. Two drivers, of which one may be a deposed leader with an
   old state, tell the shard and then the control group. A node learns the control group's state at any time, or never.
   One root begins and becomes final at any moment, and its agent may send a request without a token meanwhile.
   Each -D flag below removes one rule and must produce a counterexample:
     PASS_WHILE_STARTING  let requests pass before the shard has its mark
     END_UNCONFIRMED      end the shard's mark without waiting for the node
     LATE_MARK            let the shard take a mark of an earlier period
     ADVANCE_ANY_PERIOD   let a driver's word about one period advance another
     ONLY_WHILE_MARKED    flag a root only if the mark still stands when it becomes final
     PASS_FROM_OLD_DISK   let a node that restarts pass requests before it has heard from the control group */
#define OFF 0
#define STARTING 1
#define ON 2
#define ENDING 3

byte phase, period, version;       /* the control group */
byte nodePhase, nodeVersion;       /* the node's copy */
byte diskPhase, diskVersion;       /* and what it last saved */
bool heard = true;
byte markPeriod, endedAt, endings; /* the shard */
bool live, passed;

inline mark(p, ended) {
  if
#ifndef LATE_MARK
  :: p < markPeriod || p == markPeriod && endedAt != 0
#endif
  :: else ->
     markPeriod = p; endedAt = 0;
     if :: ended -> endings++; endedAt = endings :: else fi
  fi
}

proctype operator() {
  atomic { period++; phase = STARTING; version++ };
  atomic { phase = ENDING; version++ };
  atomic { period++; phase = STARTING; version++ }
}

proctype driver(byte rounds) {
  byte saw, p, v;
end:
  do
  :: atomic { rounds > 0 && (phase == STARTING || phase == ENDING) -> saw = phase; p = period; v = version; rounds-- };
#ifndef END_UNCONFIRMED
endNode:
     saw == STARTING || nodeVersion >= v;
#endif
     atomic { mark(p, saw == ENDING) };
     atomic {
       if
#ifdef ADVANCE_ANY_PERIOD
       :: phase == saw ->
#else
       :: phase == saw && period == p ->
#endif
          phase = (saw == STARTING -> ON : OFF); version++
       :: else
       fi
     }
  od
}

proctype node() {
end:
  do
  :: atomic { nodeVersion < version || !heard -> nodePhase = phase; nodeVersion = version; heard = true }
  :: atomic { diskVersion < nodeVersion -> diskPhase = nodePhase; diskVersion = nodeVersion }
  :: atomic {
       diskVersion < nodeVersion -> nodePhase = diskPhase; nodeVersion = diskVersion;
#ifndef PASS_FROM_OLD_DISK
       heard = false
#endif
     }
#ifdef PASS_WHILE_STARTING
  :: atomic { live && heard && nodePhase == STARTING -> passed = true }
#endif
  :: atomic { live && heard && nodePhase == ON -> passed = true }
  od
}

proctype root() {
  byte before;
  atomic { live = true; before = endings };
  atomic {
    live = false;
#ifdef ONLY_WHILE_MARKED
    assert(!passed || markPeriod > 0 && endedAt == 0)
#else
    assert(!passed || markPeriod > 0 && (endedAt == 0 || endedAt > before))
#endif
  }
}

init {
  atomic { run operator(); run driver(3); run driver(1); run node(); run root() }
}

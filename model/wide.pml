/*
 * The suspension of a whole service. The control group numbers each change, and puts the newest in the map.
 * A partition's leader learns a step from its node's map, which may be old, or from the call that waits for it.
 *
 * One operator suspends, resumes and suspends again, and a retry of the resume may come at any time.
 * Partition 1 is added at any time. Leaders change, and lose their drafts.
 *
 * The promise: from a suspension's success until the operator resumes, no effect lands.
 */
#define STEPS 5
#define EFFECT 100
#define ADMIT 101

bool suspends[STEPS];   /* what each step says */
byte step;              /* the control group's newest */
bool exists[2];
byte addedAt[2];        /* the step of the first map that has the partition */
byte applied[2];
bool open[2];           /* a permit */
bool promised, resumed;

inline change(value) { step++; suspends[step] = value }

#define reached(p) (applied[p] >= mine)
#ifdef NO_DRAIN
#define drained(p) true
#else
#define drained(p) (!open[p])
#endif
#define answers(p) (reached(p) && (drained(p) || !suspends[applied[p]]))

inline suspend() {
  atomic { change(true); mine = step; both = exists[1] }
#ifdef OLD_LIST_OF_PARTITIONS
  both = false;
#endif
  atomic { answers(0) -> stopped = suspends[applied[0]] }
  atomic { !both || answers(1) -> stopped = stopped && (!both || suspends[applied[1]]) }
  promised = stopped
}

active proctype operator() {
  byte mine;
  bool both, stopped;
  exists[0] = true;
  suspend();
  atomic { promised = false; change(false); resumed = true }
  suspend()
}

active proctype retry() {
end:
  resumed;
#ifdef RETRY_IS_NEW
  atomic { change(false) }
#endif
}

active proctype grow() { atomic { exists[1] = true; addedAt[1] = step } }

proctype partition(byte p) {
  chan log = [2] of { byte };
  byte known, heard, entry;
  bool draft;
  exists[p];
lead:
  atomic {
    draft = false; known = applied[p];
#ifndef NEW_LEADER_IGNORES_MAP
    if
    :: addedAt[p] > known -> known = addedAt[p]; log!known
    :: else
    fi
#endif
  }
end:
  do
  :: atomic { nfull(log) ->
       select(heard : 0 .. step);
       if
#ifdef OLD_STEP_COUNTS
       :: heard != known ->
#else
       :: heard > known ->
#endif
          known = heard; log!known;
#ifndef DRAFT_SURVIVES
          draft = draft && !suspends[known]
#endif
       :: else
       fi;
       heard = 0 }
  :: atomic {
#ifdef DECIDES_BY_APPLIED
       !suspends[applied[p]] ->
#else
       !suspends[applied[p]] && !suspends[known] ->
#endif
       draft = true }
  :: atomic { draft && nfull(log) -> draft = false; if :: log!EFFECT :: log!ADMIT fi }
  :: atomic { log?entry ->
       if
       :: entry == EFFECT -> assert(!promised)
       :: entry == ADMIT -> open[p] = open[p] || !suspends[applied[p]]
       :: else -> applied[p] = entry
       fi;
       entry = 0 }
  :: atomic { open[p] -> assert(!promised); open[p] = false }
  :: atomic { do :: log?_ :: empty(log) -> break od; goto lead }
  od
}

init { atomic { run partition(0); run partition(1) } }

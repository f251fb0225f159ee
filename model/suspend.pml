/* One root, two partitions and two operators, with one key or two, who each suspend it once. Anyone who has seen a suspension's number may
   ask to end it, and that request may arrive at any later time. The root's manifest reaches partition 0, and a spawn
   may add partition 1. A partition's leader drafts atomic effects ahead of its log, and opens permits.
   Nothing may land between a suspension's acknowledgement and a request to end it or a later one of the same key.
   No suspension may stand that nobody has a number for, and no Resume may wait for a step that was never sent.
   Each -D flag below removes one rule and must produce a counterexample:
     SPAWN_WHILE_SUSPENDED    let the manifest grow during a suspension
     ACK_WITH_OPEN_PERMIT     acknowledge without waiting for permits
     ACK_ANY_STEP             take an earlier suspension at a partition for this one
     RESUME_ANY               let a Resume end whichever suspension stands
     REPLACE_ANOTHERS         let a suspension take the place of another key's
     AWAIT_UNTOLD             let a Resume wait for each partition that the manifest reaches
     SAME_NUMBER              give a suspension the number of one that still stands
     LATE_SUSPEND             let a late copy of a request suspend again
     DRAFT_PASSES_SUSPENSION  propose a draft that a suspension has overtaken */
#define PARTS 2
#define STOPPED(s) ((s) % 2 == 1)
#define NUMBER(s) (((s) + 1) / 2)

/* The shard. A step is odd while a suspension stands. */
byte step;
byte standing[2];                              /* the number of each key's suspension, or 0 */
byte told[PARTS];
bool reaches[PARTS];
chan feed[PARTS] = [6] of { byte };

/* The partitions. */
byte applied[PARTS];
bool open[PARTS], draft[PARTS];

/* What the operators know. Suspensions are told apart here by the order in which the shard took them. */
byte made, acknowledged[2], askedToEnd[2];

inline land() { assert(acknowledged[0] <= askedToEnd[0] && acknowledged[1] <= askedToEnd[1]) }

inline tell() {
  if :: reaches[0] -> feed[0]!step; told[0] = step :: else fi;
  if :: reaches[1] -> feed[1]!step; told[1] = step :: else fi
}

#ifdef ACK_WITH_OPEN_PERMIT
#define DRAINED(p) true
#else
#define DRAINED(p) (!open[p])
#endif
#ifdef ACK_ANY_STEP
#define REACHED(p) true
#else
#define REACHED(p) (applied[p] >= mine)
#endif
#define HELD(p) (REACHED(p) && STOPPED(applied[p]) && DRAINED(p))

#ifdef AWAIT_UNTOLD
#define AWAITED(p) reaches[p]
#else
#define AWAITED(p) (len(feed[p]) > 0)
#endif
#define ANSWERS(p) (!AWAITED(p) || told[p] == step)

proctype resume(bit key; byte order; byte number) {
  atomic { askedToEnd[key] = (order > askedToEnd[key] -> order : askedToEnd[key]) };
  atomic {
    if
#ifdef RESUME_ANY
    :: standing[key] != 0 ->
#else
    :: standing[key] == number ->
#endif
       standing[key] = 0;
       if :: standing[1 - key] == 0 -> step++; tell() :: else fi
    :: else
    fi
  };
  assert(STOPPED(step) || ANSWERS(0) && ANSWERS(1))   /* the Resume is sent again */
}

proctype lateCopy() {
  atomic {
#ifdef LATE_SUSPEND
    if :: !STOPPED(step) -> step++; tell() :: else fi;
#endif
    assert(NUMBER(step) <= made)
  }
}

proctype suspend(bit key) {
  byte mine, order;
  bool second;
  atomic {
#ifdef SAME_NUMBER
    step = (STOPPED(step) -> step : step + 1);
#else
    step = 2 * NUMBER(step) + 1;
#endif
#ifdef REPLACE_ANOTHERS
    standing[1 - key] = 0;
#endif
    standing[key] = NUMBER(step);
    made++; order = made; mine = step; second = reaches[1]; tell();
    run resume(key, order, NUMBER(step)); run lateCopy()
  };
end0:
  HELD(0);                                     /* each partition answers at its own time */
end1:
  !second || HELD(1);
  atomic { acknowledged[key] = (order > acknowledged[key] -> order : acknowledged[key]) }
}

proctype spawn() {
end:
#ifdef SPAWN_WHILE_SUSPENDED
  reaches[1] = true
#else
  atomic { !STOPPED(step) -> reaches[1] = true }
#endif
}

proctype partition(byte p) {
end:
  do
  :: atomic {
       feed[p]?applied[p];
#ifndef DRAFT_PASSES_SUSPENSION
       draft[p] = draft[p] && !STOPPED(applied[p])
#endif
     }
  :: atomic { reaches[p] && !STOPPED(applied[p]) && !draft[p] -> draft[p] = true }
  :: atomic { draft[p] -> land(); draft[p] = false }
  :: atomic { reaches[p] && !STOPPED(applied[p]) && !open[p] -> open[p] = true }
  :: atomic { open[p] -> land(); open[p] = false }
  od
}

init {
  atomic {
    reaches[0] = true;
    if :: run suspend(0) :: run suspend(1) fi;
    run suspend(0); run spawn(); run partition(0); run partition(1)
  }
}

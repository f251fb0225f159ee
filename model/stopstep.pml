/* What a stop (stop.pml) must do about a step, which has its parent's roots.
   journal/stopping-one-carrier.md has the verdict.

   The carrier W was born under R, and is rebound to Q. It spawns the step S before, during or after that rebind, so S
   may be born under either root, and adopted by the other. W is stopped under each root. S makes one call.
   Each -D flag below removes one rule and must produce a counterexample:
     BORN_HERE_ONLY      list only the descendants that were born under the stop's root
     ADOPT_UNDER_STOPPED adopt a step whose parent this root has stopped
     BEAR_UNDER_STOPPED  let a root bear a step whose parent it has stopped
     STOP_EVERY_ROOT     stop the step under its other root too */
#define R 0
#define Q 1
#define NONE 2
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) & BIT(r)) != 0)

/* The shards. Each is a set of roots. */
byte listsParent = BIT(R), holdsParent = BIT(R), parentStopped;
byte listsStep;
byte birth = NONE;          /* the step's birth root */

/* The step's partition. */
byte granted, fenced;
byte permit = NONE;         /* the root of the open permit */

byte acked;                 /* the roots under which the stop of W is acknowledged */

#ifdef ADOPT_UNDER_STOPPED
#define ADOPTS(r) true
#else
#define ADOPTS(r) (!HAS(parentStopped, r))
#endif
#ifdef BEAR_UNDER_STOPPED
#define BEARS(r) true
#else
#define BEARS(r) (!HAS(parentStopped, r))
#endif

/* The step's home may hold it, and send the grant, at any time after the adoption. */
inline follow(to) {
  atomic { if :: ADOPTS(to) -> listsStep = listsStep | BIT(to) :: else -> goto done fi };
  granted = granted | BIT(to)
}

proctype rebind() {
  atomic { listsParent = listsParent | BIT(Q); listsStep = listsStep | (birth == R -> BIT(Q) : 0) };
  atomic { if :: parentStopped == 0 -> holdsParent = holdsParent | BIT(Q) :: else -> goto done fi };
  if
  :: birth == R && HAS(listsStep, Q) -> granted = granted | BIT(Q)
  :: birth == R && !HAS(listsStep, Q) -> follow(Q)                  /* it was born meanwhile */
  :: else
  fi;
done: skip
}

proctype spawn() {
  byte r;
  r = (HAS(holdsParent, Q) -> Q : R);
  atomic {
    if :: BEARS(r) :: else -> goto done fi;
    birth = r; listsStep = listsStep | BIT(r); granted = granted | BIT(r)
  };
  if :: HAS(holdsParent, 1 - r) -> follow(1 - r) :: else fi;
done: skip
}

#ifdef BORN_HERE_ONLY
#define TAKES_STEP (birth == r)
#else
#define TAKES_STEP HAS(listsStep, r)
#endif

proctype stop(byte r) {
  bool takesStep;
end:
  atomic { HAS(listsParent, r) -> parentStopped = parentStopped | BIT(r); takesStep = TAKES_STEP };
#ifdef STOP_EVERY_ROOT
  fenced = fenced | (takesStep -> BIT(R) | BIT(Q) : 0);
#else
  fenced = fenced | (takesStep -> BIT(r) : 0);
#endif
  atomic { !takesStep || permit != r -> acked = acked | BIT(r) }
}

proctype call() {
end:
  atomic {
    birth != NONE;
    if
    :: HAS(granted & ~fenced, R) -> permit = R
    :: HAS(granted & ~fenced, Q) -> permit = Q
    :: else -> assert((granted & ~parentStopped) == 0); goto done   /* it runs on wherever its parent does */
    fi
  };
  atomic { assert(!HAS(acked, permit)); permit = NONE };            /* a stop's acknowledgement covers the steps */
done: skip
}

init { atomic { run rebind(); run spawn(); run stop(R); run stop(Q); run call() } }

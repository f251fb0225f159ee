/* A step ends with its parent, and no sooner. journal/a-step-ends-with-its-parent.md has the verdict.

   As in stopstep.pml, the carrier W was born under root 0 and spawns the step S at any time. W may be rebound to
   roots 1 and 2, and each root may be cut at any time. To W and S, the stop of an ancestor of W is such a cut too.
   A spawn or a rebind may fail before it gives S any of W's roots, so only the revokes keep the promise.
   Every manifest has room. Each -D flag below removes one rule and must produce a counterexample:
     NO_ANCHOR        end a step at its birth root's cut, although it was born to a shared parent
     NO_LATE_ANCHOR   do so with a step that its parent's first rebind has missed
     STEP_GOES_FIRST  hand a step over, and let it go, before the parent is let go
     NO_HANDOVER      let a step go as soon as its parent's release has an answer
     CUT_IS_REFUSAL   let a step go if all of its parent's remaining roots are cut */
#define NONE 3
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) & BIT(r)) != 0)

/* Each is a set of roots. The holders do not include a carrier's birth root. */
byte cut;
byte listsParent = BIT(0), holdsParent, leftParent;
byte listsStep, holdsStep, leftStep;
byte birth = NONE;          /* the step's birth root */
bool parentShared, anchored;

#define PARENT_ROOTS (holdsParent | (BIT(0) & ~cut))
#define STEP_ENDED (birth != NONE && HAS(cut, birth) && holdsStep == 0 && !anchored)

proctype rebind(byte to) {
end:
  atomic { !HAS(cut, to) -> listsParent = listsParent | BIT(to) };
endRefused:
  atomic {
    PARENT_ROOTS != 0 && !HAS(leftParent, to) -> holdsParent = holdsParent | BIT(to); parentShared = true;
#ifndef NO_LATE_ANCHOR
    anchored = anchored || birth == 0 && !HAS(cut, 0)
#endif
  }
}

proctype spawn() {
end:
  atomic {
    if
    :: HAS(PARENT_ROOTS & ~cut, 0) -> birth = 0
    :: HAS(PARENT_ROOTS & ~cut, 1) -> birth = 1
    :: HAS(PARENT_ROOTS & ~cut, 2) -> birth = 2
    fi;
    listsStep = BIT(birth);
#ifndef NO_ANCHOR
    anchored = parentShared
#endif
  }
}

/* The step's own rebind has two entries, in two logs. A root that has ever held the step counts as having taken it. */
byte everHeldStep;
inline follow(to) {
  if
  :: atomic { HAS(roots, to) && (HAS(listsStep, to) || !HAS(cut, to)) -> listsStep = listsStep | BIT(to) };
     atomic {
       if
       :: to == birth || HAS(everHeldStep, to) -> taken = true
       :: else ->
          if
          :: STEP_ENDED || HAS(leftStep, to)
          :: else -> holdsStep = holdsStep | BIT(to); everHeldStep = everHeldStep | BIT(to); taken = true
          fi
       fi
     }
  :: else
  fi
}

/* What a spawn or a rebind copies, if it gets that far. */
proctype copy() {
  byte roots; bool taken;
end:
  atomic { birth != NONE -> roots = PARENT_ROOTS };
  follow(0); follow(1); follow(2)
}

inline handOver() {
  do
  :: roots = PARENT_ROOTS;
     follow(0); follow(1); follow(2);
#ifdef CUT_IS_REFUSAL
     taken = true;
#endif
     if
     :: taken || roots == 0 || STEP_ENDED -> break
     :: roots != PARENT_ROOTS         /* a retry with the same roots would get the same refusals */
     fi
  od;
  atomic { roots = 0; taken = false }
}

proctype revoke(byte r) {
  byte roots; bool taken;
end:
  atomic { HAS(listsParent, r) -> cut = cut | BIT(r) };
#ifdef STEP_GOES_FIRST
  if :: HAS(listsStep, r) -> handOver() :: else fi;
#endif
  atomic { holdsParent = holdsParent & ~BIT(r); leftParent = leftParent | BIT(r) };
  (PARENT_ROOTS & ~cut) != 0 || holdsParent == 0 && HAS(leftParent, 0);    /* the release's answer */
#ifndef STEP_GOES_FIRST
#ifndef NO_HANDOVER
  if
  :: HAS(listsStep, r) ->
    if
    :: r == 0 && birth == 0 && (holdsStep & ~cut) != 0                     /* it leaves with its parent */
    :: handOver()
    fi
  :: else
  fi;
#endif
#endif
  atomic { holdsStep = holdsStep & ~BIT(r); leftStep = leftStep | BIT(r); anchored = anchored && r != birth }
}

/* Two revokes that waited for each other would be an invalid end state. */
proctype promise() {
end:
  atomic { STEP_ENDED && PARENT_ROOTS != 0 -> assert(false) }
}

init {
  atomic {
    run rebind(1); run rebind(2); run spawn(); run copy(); run revoke(0); run revoke(1); run revoke(2); run promise()
  }
}

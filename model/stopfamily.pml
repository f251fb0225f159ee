/* The promise of a stop, for a family that is spread over several roots:
   under each root of the named carrier, the stop takes all its descendants, however they came there.
   A descendant keeps any other root, and is then named, or the report says that it cannot tell.
   The answer does not change when the birth root is archived, and a stop that was begun finishes without its caller.
   stop.pml has the fences and releases, which are one step here. journal/stopping-one-carrier.md describes both.

   A, its child B and its grandchild G are born under root R. A and G may be rebound to Q, and B to P.
   Under P, B may have the child D, which may be rebound to Q. An operator stops A, and asks twice.

   Each -D flag below removes one rule and must produce a counterexample:
     BORN_HERE_ONLY    take no descendant that the root has adopted
     PARENT_ONLY       take an adopted carrier only if its parent is in the manifest
     ADOPT_AFTER_STOP  let a root adopt a descendant of a carrier that it has stopped
     STOP_EVERY_ROOT   stop a descendant under a root that the named carrier never had
     ORDER_STAYS_HOME  leave the stops under other roots to the caller
     TOMBSTONE_ANSWERS answer from a tombstone, which does not know the carrier's other roots
     REPORT_IS_WHOLE   pass over the children that a member has had under another root */
#define R 0
#define Q 1
#define P 2
#define A 1
#define B 2
#define G 4
#define D 8
#define HAS(set, x) (((set) & (x)) != 0)

byte listed[3], held[3], stopped[3];   /* by root: its manifest, those that it gives authority, and its stop */
byte permit, permitRoot;               /* the carrier of the open permit, or 0 */
bool ordered, archived;

/* What has been said. The protocol reads none of it. */
bool acked;

#define DRAINED(r) (permitRoot != r || !HAS(stopped[r], permit))
#define DONE(r) (stopped[r] != 0 && DRAINED(r))

inline stopUnder(r) {
  if
  :: stopped[r] != 0
  :: else ->
     stopped[r] = listed[r];
#ifdef BORN_HERE_ONLY
     if :: r != R -> stopped[r] = A :: else fi;
#endif
#ifdef PARENT_ONLY
     if :: !HAS(listed[r], B) -> stopped[r] = stopped[r] & ~(G | D) :: else fi;
#endif
#ifdef STOP_EVERY_ROOT
     stopped[P] = listed[P];
#endif
  fi
}

proctype rebind(byte c, r) {
  atomic {
    if
    :: !HAS(listed[R] | listed[P], c) -> goto done
#ifndef ADOPT_AFTER_STOP
    :: stopped[r] != 0 -> goto done
#endif
    :: else -> listed[r] = listed[r] | c
    fi
  };
  atomic { if :: HAS(stopped[R], c) :: else -> held[r] = held[r] | c fi };
done: skip
}

proctype spawn() {
  atomic { if :: HAS(held[P], B) -> listed[P] = listed[P] | D; held[P] = held[P] | D :: else fi }
}

proctype call() {
  byte c, r;
  atomic {
    if :: c = A :: c = B :: c = G :: c = D fi;
    if :: r = R :: r = Q :: r = P fi;
    assert(!HAS(stopped[r], c) || HAS(held[r], A));      /* a descendant keeps its other roots */
    if :: HAS(held[r] & ~stopped[r], c) -> permit = c; permitRoot = r :: else -> goto done fi
  };
  atomic { assert(!acked || !HAS(held[r], A)); permit = 0 };   /* nothing lands under a root of A afterwards */
done: atomic { c = 0; r = 0 }
}

#ifdef TOMBSTONE_ANSWERS
#define KNOWS_Q (HAS(held[Q], A) && !archived)
#else
#define KNOWS_Q HAS(held[Q], A)
#endif
#ifdef REPORT_IS_WHOLE
#define PARTIAL false
#else
#define PARTIAL HAS(listed[P], D)
#endif

proctype caller() {
  bool other;
  atomic { stopUnder(R); ordered = true; other = KNOWS_Q };
  if :: goto done :: skip fi;                            /* it may die here */
  atomic { if :: other -> stopUnder(Q) :: else fi };
  atomic {
    if
    :: DONE(R) && (!other || DONE(Q)) ->
       acked = true;
       assert((held[P] & ~(stopped[R] | stopped[Q])) == 0 || PARTIAL)
    :: else -> assert(!acked)                            /* an acknowledgement is never withdrawn */
    fi
  };
done: other = false
}

proctype home() {
end: ordered;
#ifndef ORDER_STAYS_HOME
  atomic { if :: HAS(held[Q], A) -> stopUnder(Q) :: else fi }
#endif
}

/* R leaves once its own carriers have ended, which says nothing of D. */
#define ENDED(r) ((held[r] & ~stopped[r] & ~D) == 0)
proctype archivist() {
end: atomic { ENDED(R) && ENDED(Q) && (permit == 0 || permit == D) -> archived = true }
}

init {
  atomic {
    listed[R] = A | B | G; held[R] = listed[R];
    run rebind(A, Q); run rebind(G, Q); run rebind(B, P); run spawn(); run rebind(D, Q);
    run call(); run caller(); run caller(); run home(); run archivist()
  };
  timeout -> assert(!HAS(held[Q] & ~stopped[Q], A))      /* the stop has finished by itself */
}

/* The early acknowledgement, across a change of the shard's leader. One root is cut, and reaches two partitions,
   where a permit may be open. It may have a rebound carrier, whose holder may be cut at any moment. Each of three
   leaders is replaced by the next at any moment, and goes on working without knowing it, though it commits nothing
   more. Any reply may be lost. Each -D flag below removes one rule and must produce a counterexample:
     CONFIRM_OPEN           confirm a fence that met an open permit
     CONFIRM_INDETERMINATE  confirm a fence of a root with an abandoned permit
     CONFIRM_TWICE          confirm a fence to a call that did not apply it
     NO_DOUBT               a new leader calls an inherited revoke pending
     ANY_LEAF_ENDS_DOUBT    a leaf with nothing open or abandoned ends the new leader's doubt
     EARLY_AFTER_SLOW       acknowledge early after marking the revoke as slow
     SLOW_IN_DOUBT          mark a revoke as slow while in doubt about it
     OPEN_LEAF_ENDS_DOUBT   an open leaf ends the doubt, though its partition may still confirm
     CONFIRM_AFTER_GIVING_UP  confirm late after a leaf has said that this would not happen
     NO_DOUBT_IF_NAMED      a new leader calls a revoke pending because it has a shared carrier
     NAME_AGAIN             answer the release afresh, though a holder was named */
#define PARTS 2
#define BIT(p) (1 << (p))
#define ALL (BIT(PARTS) - 1)

bool fenced[PARTS], open[PARTS], abandoned[PARTS];
byte term;                  /* the newest leader */
bool slow, final, forced;   /* committed at the shard */
bool mayConfirm[PARTS];     /* the partition's leader applied the fence, and may confirm it once the permit closes */
bool gaveUp[PARTS];
bool shared, holderCut;
bool named;                 /* committed at the shard: the carrier's holder */
bool toldRebound;           /* an acknowledgement has named that holder */
bool acked;                 /* somebody has been told so */

proctype permit(byte p) {
  atomic { if :: !fenced[p] -> open[p] = true :: goto done fi };
  if
  :: atomic { assert(!acked); open[p] = false }                    /* the effect lands, and is settled */
  :: atomic { open[p] = false; abandoned[p] = true }; assert(!acked) /* it is abandoned, and lands later */
  fi;
done: skip
}

#ifdef CONFIRM_OPEN
#define DRAINED true
#else
#define DRAINED (!open[p])
#endif
#ifdef CONFIRM_INDETERMINATE
#define CLEAR true
#else
#define CLEAR (!abandoned[p])
#endif
#ifdef CONFIRM_TWICE
#define FIRST true
#else
#define FIRST (!fenced[p])
#endif
#ifdef ANY_LEAF_ENDS_DOUBT
#define EXPLAINS true
#else
#ifdef OPEN_LEAF_ENDS_DOUBT
#define EXPLAINS (open[p] || abandoned[p])
#else
#define EXPLAINS (open[p] && !mayConfirm[p] || abandoned[p])
#endif
#endif
#ifdef CONFIRM_AFTER_GIVING_UP
#define MAY_CONFIRM(p) (fenced[p] && (mayConfirm[p] || gaveUp[p]))
#else
#define MAY_CONFIRM(p) mayConfirm[p]
#endif
#ifdef NO_DOUBT_IF_NAMED
#define MAY_BE_EARLY (!slow && !shared)
#else
#define MAY_BE_EARLY (!slow && (!shared || named))
#endif
#ifdef NAME_AGAIN
#define REBOUND (shared && !holderCut)
#else
#define REBOUND (named || shared && !holderCut)
#endif
#ifdef SLOW_IN_DOUBT
#define SURE true
#else
#define SURE (!doubt)
#endif
#define LEADS (term == me)

inline deliver(partition) {
  p = partition;
  if
  :: FIRST && DRAINED && CLEAR -> confirmed = confirmed | BIT(p); doubt = false
  :: skip                                                           /* no confirmation, or its reply is lost */
  fi;
  mayConfirm[p] = mayConfirm[p] || !fenced[p] && open[p];
  fenced[p] = true; p = 0
}

inline confirmLate(partition) {
  p = partition;
  mayConfirm[p] = false; gaveUp[p] = false;
  if
  :: CLEAR -> confirmed = confirmed | BIT(p); doubt = false
  :: skip
  fi;
  p = 0
}

proctype others() {
end:
  do
  :: atomic { mayConfirm[0] -> mayConfirm[0] = false; gaveUp[0] = true }  /* the time is up, or its leader is lost */
  :: atomic { mayConfirm[1] -> mayConfirm[1] = false; gaveUp[1] = true }
  :: atomic { shared && !holderCut -> holderCut = true }
  od
}

inline fetchLeaf(partition) {
  p = partition;
  doubt = doubt && !EXPLAINS;
  closed = closed | (open[p] -> 0 : BIT(p)); p = 0
}

proctype leader(byte me) {
  byte p, confirmed, closed;
  bool early, doubt, told;
  atomic {
    term + 1 == me -> term = me; early = MAY_BE_EARLY;
#ifndef NO_DOUBT
    doubt = me > 1 && early
#endif
  };
end:
  do
  :: atomic { deliver(0) }
  :: atomic { deliver(1) }
  :: atomic { fenced[0] -> fetchLeaf(0) }
  :: atomic { fenced[1] -> fetchLeaf(1) }
  :: atomic { MAY_CONFIRM(0) && !open[0] -> confirmLate(0) }
  :: atomic { MAY_CONFIRM(1) && !open[1] -> confirmLate(1) }
  :: atomic { me == 1 && LEADS && shared && !holderCut && !slow && !final -> named = true; early = true }
  :: atomic { early && confirmed == ALL -> told = true; acked = true; doubt = false; toldRebound = named }
  :: atomic {
       early && !told && SURE && LEADS -> slow = true; named = false;
#ifndef EARLY_AFTER_SLOW
       early = false
#endif
     }
  :: atomic {                                                       /* the evidence is committed */
       closed == ALL && LEADS -> final = true; forced = abandoned[0] || abandoned[1];
       assert(!toldRebound || REBOUND); assert(!(acked && forced)); acked = acked || !forced
     }
  :: atomic {                                                       /* a linearizable read says "pending" */
       LEADS && !told && !final && !doubt -> assert(!acked)
     }
  od
}

init {
  atomic {
    if :: shared = true :: skip fi;
    run others(); run permit(0); run permit(1); run leader(1); run leader(2); run leader(3)
  }
}

/* The early acknowledgement, across a change of the shard's leader. One root without shared carriers is cut, and
   reaches two partitions, where a permit may be open. Each of three leaders is replaced by the next at any moment,
   and goes on working without knowing it, though it commits nothing more. Any reply may be lost.
   Each -D flag below removes one rule and must produce a counterexample:
     CONFIRM_OPEN           confirm a fence that met an open permit
     CONFIRM_INDETERMINATE  confirm a fence of a root with an abandoned permit
     CONFIRM_TWICE          confirm a fence to a call that did not apply it
     NO_DOUBT               a new leader calls an inherited revoke pending
     ANY_LEAF_ENDS_DOUBT    a leaf with nothing open or abandoned ends the new leader's doubt
     EARLY_AFTER_SLOW       acknowledge early after marking the revoke as slow
     SLOW_IN_DOUBT          mark a revoke as slow while in doubt about it */
#define PARTS 2
#define BIT(p) (1 << (p))
#define ALL (BIT(PARTS) - 1)

bool fenced[PARTS], open[PARTS], abandoned[PARTS];
byte term;                  /* the newest leader */
bool slow, final, forced;   /* committed at the shard */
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
#define EXPLAINS (open[p] || abandoned[p])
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
  fenced[p] = true; p = 0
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
    term + 1 == me -> term = me; early = !slow;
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
  :: atomic { early && confirmed == ALL -> told = true; acked = true; doubt = false }
  :: atomic {
       early && !told && SURE && LEADS -> slow = true;
#ifndef EARLY_AFTER_SLOW
       early = false
#endif
     }
  :: atomic {                                                       /* the evidence is committed */
       closed == ALL && LEADS -> final = true; forced = abandoned[0] || abandoned[1];
       assert(!(acked && forced)); acked = acked || !forced
     }
  :: atomic {                                                       /* a linearizable read says "pending" */
       LEADS && !told && !final && !doubt -> assert(!acked)
     }
  od
}

init {
  atomic { run permit(0); run permit(1); run leader(1); run leader(2); run leader(3) }
}

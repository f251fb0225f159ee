/* A design that is not built yet: the shard tells the partitions of a cut while it is still committing that cut.
   journal/a-shorter-revoke.md has the verdict.

   What leaves early is a hold, which names the term in which the cut was proposed. A held root gets no new permit, but
   nobody is told REVOKED. The committed cut sends the usual fence, and a later leader lifts the hold of a lost cut.

   One root reaches partition 0, and a spawn ahead of the cut may add partition 1. Each has one call. Each of three
   leaders is replaced by the next at any moment, and goes on working without knowing it, though it commits nothing
   more. Any message may be late, and any reply lost. Each -D flag below removes one rule and must produce a
   counterexample:
     HOLD_SAYS_REVOKED    answer REVOKED for a hold
     ACK_BEFORE_COMMIT    acknowledge once the holds are confirmed, though the cut is not committed
     ACK_HELD_PARTITIONS  wait only for the partitions that the manifest reached when the holds left
     CONFIRM_OPEN         confirm a hold that met an open permit
     HOLD_TIMES_OUT       let a partition end a hold by its own clock
     LIFT_AT_ELECTION     lift holds before the new leader has committed an entry of its own
     LIFT_OVERTAKES_FENCE lift holds ahead of the fences that are in the feed
     LIFT_EVERY_HOLD      let a late lift end the hold of its own term, or of a later one
     LATE_HOLD            take a hold from an older term than the partition has heard of
     CONFIRM_BOTH         confirm a cut's hold, and then its fence too
     LEAF_OF_ANY_HOLD     take a leaf for evidence without comparing the cut that it names */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)

/* The shard. A cut is named by the term in which it was proposed. */
byte term;                  /* the newest leader */
byte settled;               /* the newest term that has committed an entry */
byte proposed;              /* the cuts that some log has, and that may yet be committed */
byte cut;                   /* the cut that is committed, or 0 */
byte reach = BIT(0);        /* the partitions of the committed manifest */

/* The partitions. */
byte hold[2];               /* the cut for which the root is held, or 0 */
byte heard[2];              /* the newest term that has sent a hold or a lift */
bool fenced[2], open[2];

/* What is true, or has been said. The protocol reads none of it. */
bool landed[2];
byte idle[2];               /* the cuts for which the partition has signed a closed leaf with no effect */
bool acked;

proctype call(byte p) {
end:
  atomic {
    HAS(reach, p) ->
    if
    :: fenced[p] -> assert(cut != 0); goto done                     /* REVOKED is never said for a lost cut */
    :: !fenced[p] && hold[p] != 0 ->
#ifdef HOLD_SAYS_REVOKED
       assert(cut != 0);
#endif
       assert(hold[p] == heard[p]);                                 /* no hold outlasts its lift */
       goto done
    :: else -> open[p] = true
    fi
  };
  atomic { assert(!acked); landed[p] = true; open[p] = false };     /* nothing lands after the acknowledgement */
done: skip
}

#ifdef LEAF_OF_ANY_HOLD
#define SAYS_IDLE(p) (idle[p] != 0)
#else
#define SAYS_IDLE(p) HAS(idle[p], cut)
#endif

proctype others() {
end:
  do
  :: atomic { cut == 0 && reach == BIT(0) -> reach = BIT(0) | BIT(1) }
  /* Any leaf that was ever signed may reach a leader, who puts it in the certificate. */
  :: atomic { cut != 0 -> assert(!SAYS_IDLE(0) || !landed[0]); assert(!SAYS_IDLE(1) || !landed[1]) }
#ifdef HOLD_TIMES_OUT
  :: atomic { hold[0] != 0 -> hold[0] = 0 }
#endif
  od
}

#ifdef CONFIRM_OPEN
#define DRAINED(p) true
#else
#define DRAINED(p) (!open[p])
#endif
#ifdef LATE_HOLD
#define TIMELY(p) true
#else
#define TIMELY(p) (me >= heard[p])
#endif
#ifdef LIFT_EVERY_HOLD
#define LOST(p) true
#else
#define LOST(p) (hold[p] < me)
#endif
#ifdef CONFIRM_BOTH
#define FIRST(p) true
#else
#define FIRST(p) (hold[p] != known)
#endif
#ifdef ACK_BEFORE_COMMIT
#define COMMITTED (known != 0 || sent != 0)
#else
#define COMMITTED (known != 0)
#endif
#ifdef ACK_HELD_PARTITIONS
#define NEEDED (sent != 0 -> sent : reach)
#else
#define NEEDED reach
#endif
#define LEADS (term == me)

/* A confirmation comes once for each cut. So the leader that gets one knows that no other has acknowledged. */
inline confirm(p) {
  if
  :: DRAINED(p) -> confirmed = confirmed | BIT(p); doubt = false
  :: skip                                                           /* no confirmation, or its reply is lost */
  fi
}

inline sign(p, name) { idle[p] = idle[p] | (open[p] || landed[p] -> 0 : BIT(name)) }

inline hear(p) { heard[p] = (me > heard[p] -> me : heard[p]) }

inline sendHold(p) {
  HAS(sent, p) && !fenced[p] && hold[p] != me && TIMELY(p) ->
  hold[p] = me; hear(p); sign(p, me); confirm(p)
}

inline lift(p) { hold[p] = (LOST(p) -> 0 : hold[p]); hear(p) }

/* A new leader's feed has every fence that was committed before its term, and then the lift. Its own fences follow. */
inline deliver(p) {
  if
  :: known != 0 && HAS(reach, p) && !fenced[p] ->
     if :: FIRST(p) -> confirm(p) :: else fi;
     sign(p, known); fenced[p] = true; hold[p] = 0
  :: known == 0 || known == me || !HAS(reach, p) -> lift(p)
#ifdef LIFT_OVERTAKES_FENCE
  :: lift(p)
#endif
  fi
}

proctype leader(byte me) {
  byte known;               /* the committed cut, once this leader has applied it */
  byte sent;                /* the partitions to which it sends holds */
  byte confirmed;
  bool doubt, told;
  atomic { term + 1 == me -> term = me };
#ifdef LIFT_AT_ELECTION
  if :: atomic { cut == 0 -> lift(0) } :: skip fi;
#endif
  /* Until a leader commits an entry of its own, a cut that its log lacks may come back under the next one. */
  atomic {
    if :: LEADS :: else -> goto done fi;
    if
    :: cut == 0 && HAS(proposed, 1) -> cut = 1
    :: cut == 0 && HAS(proposed, 2) -> cut = 2
    :: skip
    fi;
    proposed = 0; settled = me; known = cut; doubt = cut != 0
  };
end:
  do
  :: atomic { known == 0 && sent == 0 -> sent = reach; proposed = proposed | (settled == me -> BIT(me) : 0) }
  :: atomic { LEADS && HAS(proposed, me) -> cut = me; known = me; proposed = 0 }
  :: atomic { sendHold(0) }
  :: atomic { sendHold(1) }
  :: atomic { deliver(0) }
  :: atomic { deliver(1) }
  :: atomic { COMMITTED && (confirmed & NEEDED) == NEEDED -> assert(cut != 0); told = true; acked = true }
  :: atomic { LEADS && known != 0 && !told && !doubt -> assert(!acked) }  /* a linearizable read says "pending" */
  od;
done: skip
}

init { atomic { run others(); run call(0); run call(1); run leader(1); run leader(2); run leader(3) } }

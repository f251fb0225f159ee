/* A design that is not built yet: a leader gives out the final certificate before its evidence is committed.
   journal/a-shorter-revoke.md has the verdict. Every final certificate of the root must have the same bytes.

   A certificate is early only if its leader has every partition's confirmation, as with ack.pml's acknowledgement.
   It has the pinned form, each part of which an earlier commit has fixed. A leader that knows that no early certificate
   exists may mark the revoke as slow, which frees the form and the keys. Any other leader commits the pinned form.

   The root reaches two partitions, and may have a rebound carrier. Meanwhile time passes, keys change, and the
   carrier's holder is cut. Each of three leaders is replaced by the next at any moment, and goes on working without
   knowing it, though it commits nothing more. Any reply may be lost. Each -D flag below removes one rule and must
   produce a counterexample:
     LEADERS_FIELDS    take the time, the format or the observed services from the leader, and not from the cut's entry
     LEADERS_KEY       sign with the leader's own key, and not with the one that the cut's entry names
     FRESH_BATCH       sign a leaf together with whichever others are being asked for
     RETIRE_KEY        retire the authority's key while a revoke that is not slow names it
     RETIRE_LEAF_KEY   retire a partition's key while it has pinned a leaf that the shard has not committed
     HOLDER_OF_THE_DAY ask whether the carrier's holder is live, though the log has named it
     ANY_CLOSED_LEAVES certify early from closed leaves that came with no confirmation
     SLOW_IN_DOUBT     mark a revoke as slow while in doubt about it
     SLOW_AFTER_EARLY  mark a revoke as slow after giving out its certificate
     EARLY_AFTER_SLOW  certify early after marking the revoke as slow
     CONFIRM_TWICE     confirm a fence to a call that did not apply it */
#define BIT(p) (1 << (p))
#define BOTH 3

/* A form has a bit for each part that differs from what it was when it was pinned. */
#define FIELDS 1
#define KEY 2
#define ENDED 4             /* the rebound carrier is shown as ended */
#define LEAF(p) (8 << (p))
#define SEEN 128

/* The shard. */
byte term;                  /* the newest leader */
bool slow, final;
bool shared, named;         /* the root has a rebound carrier, and the log has named its live holder */
bool keyRetired;

/* The partitions. A fence that meets no permit pins the leaf's batch and key. */
bool fenced[2], open[2], pinned[2];
bool leafKeyRetired;        /* partition 0's */

bool holderCut;
byte first;                 /* the first final certificate that anybody was given */

inline give(form) { assert(first == 0 || first == (SEEN | form)); first = SEEN | form }

#ifdef RETIRE_KEY
#define KEY_IS_FREE true
#else
#define KEY_IS_FREE (slow || final)     /* A final certificate keeps its key until its signature is stored, as today. */
#endif
#ifdef RETIRE_LEAF_KEY
#define LEAF_KEY_IS_FREE true
#else
#define LEAF_KEY_IS_FREE (!pinned[0] || slow || final)
#endif

proctype others() {
end:
  do
  :: atomic { open[0] -> open[0] = false }
  :: atomic { open[1] -> open[1] = false }
  :: atomic { shared && !holderCut -> holderCut = true }
  :: atomic { !keyRetired && KEY_IS_FREE -> keyRetired = true }
  :: atomic { pinned[0] && !leafKeyRetired && LEAF_KEY_IS_FREE -> leafKeyRetired = true }
  od
}

#ifdef CONFIRM_TWICE
#define FIRST(p) true
#else
#define FIRST(p) (!fenced[p])
#endif
#ifdef FRESH_BATCH
#define REPEATS(p) false
#else
#define REPEATS(p) (pinned[p] && (p != 0 || !leafKeyRetired))
#endif
#ifdef ANY_CLOSED_LEAVES
#define PROVEN closed
#else
#define PROVEN confirmed
#endif
#ifdef SLOW_IN_DOUBT
#define SURE true
#else
#define SURE (!doubt)
#endif
#ifdef SLOW_AFTER_EARLY
#define SILENT true
#else
#define SILENT (!told)
#endif
#ifdef HOLDER_OF_THE_DAY
#define REBOUND (!holderCut)
#else
#define REBOUND (named || !holderCut)
#endif
#define LEADS (term == me)

/* A leaf that is not pinned may be signed in another batch each time, as today. */
inline takeLeaf(p) {
  closed = closed | BIT(p); leaves = leaves & ~LEAF(p);
  if
  :: skip
  :: !REPEATS(p) -> leaves = leaves | LEAF(p)
  fi
}

inline deliver(p) {
  pinned[p] = pinned[p] || !fenced[p] && !open[p];
  if
  :: FIRST(p) && pinned[p] -> confirmed = confirmed | BIT(p); doubt = false; takeLeaf(p)
  :: skip                                                           /* no confirmation, or its reply is lost */
  fi;
  fenced[p] = true
}

/* A leaf whose fence met a permit shows that no leader had this partition's confirmation. */
inline fetchLeaf(p) {
  fenced[p] && !(confirmed & BIT(p)) -> doubt = doubt && pinned[p];
  if :: !open[p] -> takeLeaf(p) :: else fi
}

inline vary(part) { if :: form = form | part :: skip fi }

/* A leader that lacks the pinned key can only use another. */
inline render(isFree) {
  form = leaves | (shared && !REBOUND -> ENDED : 0) | (keyRetired -> KEY : 0);
  if :: isFree -> vary(FIELDS); vary(KEY) :: else fi;
#ifdef LEADERS_FIELDS
  vary(FIELDS);
#endif
#ifdef LEADERS_KEY
  vary(KEY);
#endif
  give(form); form = 0
}

proctype leader(byte me) {
  byte confirmed, closed, leaves, form;
  bool early, doubt, told;
  atomic { term + 1 == me -> term = me; early = !slow && !final && (!shared || named); doubt = me > 1 && early };
end:
  do
  :: atomic { deliver(0) }
  :: atomic { deliver(1) }
  :: atomic { fetchLeaf(0) }
  :: atomic { fetchLeaf(1) }
  :: atomic { me == 1 && LEADS && shared && !holderCut && !slow && !final -> named = true; early = true }
  :: atomic { early && PROVEN == BOTH && !keyRetired -> told = true; render(false) }
  :: atomic {
       LEADS && !slow && !final && SURE && SILENT -> slow = true; named = false;
#ifndef EARLY_AFTER_SLOW
       early = false
#endif
     }
  :: atomic { LEADS && !final && closed == BOTH -> final = true; render(slow) }   /* the evidence is committed */
  od
}

init {
  atomic {
    if :: shared = true :: skip fi;
    if :: open[0] = true :: skip fi;
    if :: open[1] = true :: skip fi;
    run others(); run leader(1); run leader(2); run leader(3)
  }
}

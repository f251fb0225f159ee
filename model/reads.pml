/* One key of a call that is declared to have no effects, one ordinary permit, and their root's fence. The holders
   settle whenever they like. The leaf is signed once the fence is confirmed, and must never change afterwards.
   Each -D flag below removes one rule and must produce a counterexample:
     READ_HOLDS_FENCE           treat the call like any other permit, so that the revoke waits for its holder
     FILED_BY_HOLDER            confirm the fence over the open call, and let its holder file the row later
     FENCE_FILES_EVERY_PERMIT   let the fence end an ordinary permit too
     UNANSWERED_READ_KEEPS_KEY  file a cancelled call under its key */
#define TRIES 2

bool reading, writing;      /* the two permits are open */
bool fenced, hasLeaf;
bool answered;              /* the key has a row with an answer */
bool spent;                 /* the key has a row that a retry would get */
byte admitted, rows;        /* of the call */

inline file(hasAnswer) {
  assert(!hasLeaf);
  reading = false; rows++; answered = hasAnswer;
#ifdef UNANSWERED_READ_KEEPS_KEY
  spent = true
#else
  spent = hasAnswer
#endif
}

proctype reader() {
end:
  do
  :: atomic { !reading && !fenced && admitted < TRIES ->
       if
       :: spent -> assert(answered); break              /* a replay must have something to give */
       :: else -> reading = true; admitted++
       fi
     }
  :: atomic { reading -> file(true) }
  :: atomic { reading -> file(false) }                  /* a hang-up, or an error */
  od
}

proctype writer() {
end:
  atomic { !fenced -> writing = true };
  assert(!hasLeaf);                                      /* the effect itself */
  writing = false
}

proctype partition() {
  atomic {
#ifndef READ_HOLDS_FENCE
#ifndef FILED_BY_HOLDER
    if :: reading -> file(false) :: else fi;
#endif
#endif
#ifdef FENCE_FILES_EVERY_PERMIT
    writing = false;
#endif
    fenced = true;
#ifndef FILED_BY_HOLDER
    assert(!reading)                                    /* only the ordinary permit can hold the revoke */
#endif
  };
  atomic { !writing -> hasLeaf = true; assert(reading || rows == admitted) }
}

init { atomic { run reader(); run writer(); run partition() } }

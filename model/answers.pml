/* The answers to one root's several cuts of a carrier that other roots hold.
   journal/an-answer-for-each-cut.md describes it, and stop.pml has the fences and permits.

   Root A cuts the carrier three times: by the stop of its parent, by that of its grandparent, and by its own revoke.
   Root B holds it, and it may be rebound to C. Each of those may be cut, and lets go later.
   The home shard keeps one answer for A. A cut asks again if its leader changes before its evidence is committed.

   Each -D flag below removes one rule and must produce a counterexample:
     ONE_ANSWER       give each cut the root's first answer
     RENEW_AT_REVOKE  decide anew for the root's own revoke, but not for a wider stop
     CLEAR_AT_CUT     drop the answer at each cut, and do not record which cut the next is for
     SETTLE_ON_RENEW  say that the carrier has ended once the holder that was named is cut */
#define B 1
#define C 2
#define ENDED 4
#define REVOKE 3

byte held = B;              /* the home shard: the other roots that have not let go */
byte answer, answered;      /* the home shard: A's answer, and the cut that it is for */
byte cut;                   /* the holders' shards: those of B and C that are cut */
byte cuts;                  /* A's shard: how many cuts it has made */

proctype rebind() {
  atomic { if :: (cuts == 0 || held != 0) && (cut & C) == 0 -> held = held | C :: else fi }
}

proctype holder(byte r) {
  cut = cut | r;
  held = held & ~r
}

#define SERVES (answer == ENDED || answered >= n)
#ifdef ONE_ANSWER
#undef SERVES
#define SERVES (answer != 0)
#endif
#ifdef CLEAR_AT_CUT
#undef SERVES
#define SERVES (answer != 0)
#endif
#ifdef RENEW_AT_REVOKE
#undef SERVES
#define SERVES (answer == ENDED || answered == REVOKE || (answer != 0 && n != REVOKE))
#endif

proctype cutOfA(byte n) {
  byte before, live, got;
  atomic {
    cuts == n - 1; cuts = n; before = cut;
#ifdef CLEAR_AT_CUT
    answer = 0
#endif
  };
ask:                        /* It asks only once an answer is possible, so a deadlock shows. */
  atomic { SERVES || held == 0 || (held & ~cut) != 0; live = held & ~cut };
  atomic {
    if
    :: !SERVES && (held & live & B) != 0 -> answer = B; answered = n
    :: !SERVES && (held & live & C) != 0 -> answer = C; answered = n
    :: !SERVES && held == 0 -> answer = ENDED; answered = n
#ifdef SETTLE_ON_RENEW
    :: !SERVES && (answer & cut) != 0 -> answer = ENDED
#endif
    :: else
    fi;
    live = 0
  };
  atomic { if :: SERVES -> got = answer :: else -> goto ask fi };
  atomic {
    if
    :: got = 0; goto ask                       /* the reply is lost, or the leader changes */
    :: assert((got & before) == 0);            /* never "rebound" to a root that was cut before */
       assert(got != ENDED || held == 0);      /* never settled while it may act */
       got = 0; before = 0
    fi
  }
}

init {
  atomic { run rebind(); run holder(B); run holder(C); run cutOfA(1); run cutOfA(2); run cutOfA(REVOKE) }
}

/* A partition's leader decides atomic effects ahead of its log. One root has two keys, each sent twice. The leader
   decides a draft, runs the service on it, and proposes it. A fence may be proposed at any moment, and the leader may
   be replaced at any moment, when any tail of its proposals is lost. The service counts its effects.
   Each -D flag below removes one rule and must produce a counterexample:
     DECIDES_KEY_UNDER_WAY    decide a key that a draft or a proposal already has
     DECIDES_UNDER_FENCE      decide an effect while its root's fence is proposed
     OVERTAKEN_BY_FENCE       propose a draft that a fence has overtaken
     BLIND_TO_EARLIER_WRITES  run the service without the writes of the proposals before */
#define KEYS 2
#define FENCE KEYS
#define PLACES 4

/* Applied state. */
bool fenced, filed[KEYS];
byte count;

/* The log after that: a key or FENCE, and the count that the service wrote. */
byte entry[PLACES], written[PLACES], proposed;

/* The leader's own. drafts[0] is the one that the service runs. */
byte drafts[2], drafted, result;
bool overtaken[2], ran, fenceUnderWay;
byte underWay[KEYS];
byte calls = 2 * KEYS, changes = 1;

#ifdef DECIDES_KEY_UNDER_WAY
#define KEY_IS_SURE(k) true
#else
#define KEY_IS_SURE(k) (underWay[k] == 0)
#endif
#ifdef DECIDES_UNDER_FENCE
#define ROOT_IS_SURE true
#else
#define ROOT_IS_SURE (!fenceUnderWay)
#endif
#ifdef OVERTAKEN_BY_FENCE
#define STANDS true
#else
#define STANDS (!overtaken[0])
#endif

#define MAY_DECIDE(k) (calls > 0 && drafted < 2 && !filed[k] && !fenced && KEY_IS_SURE(k) && ROOT_IS_SURE)

inline decide(k) { calls--; drafts[drafted] = k; overtaken[drafted] = false; drafted++; underWay[k]++ }

inline apply() {
  if
  :: entry[0] == FENCE -> fenced = true; fenceUnderWay = false
  :: else ->
    assert(!fenced);                 /* no effect follows its root's fence */
    assert(!filed[entry[0]]);        /* one key, one effect */
    assert(written[0] == count + 1); /* the service saw the state at its place in the log */
    filed[entry[0]] = true; count = written[0]; underWay[entry[0]]--
  fi;
  for (i : 1 .. PLACES - 1) { entry[i - 1] = entry[i]; written[i - 1] = written[i] }
  proposed--; i = 0
}

active proctype partition() {
  byte i;
end: do
  :: atomic { MAY_DECIDE(0) -> decide(0) }
  :: atomic { MAY_DECIDE(1) -> decide(1) }
  :: atomic { drafted > 0 && !ran ->
       result = count + 1;
#ifndef BLIND_TO_EARLIER_WRITES
       for (i : 0 .. PLACES - 1) {
         if :: i < proposed && entry[i] != FENCE -> result = written[i] + 1 :: else fi
       }
#endif
       ran = true; i = 0 }
  :: atomic { ran && proposed < PLACES ->
       if
       :: STANDS -> entry[proposed] = drafts[0]; written[proposed] = result; proposed++
       :: else -> underWay[drafts[0]]--
       fi;
       drafts[0] = drafts[1]; overtaken[0] = overtaken[1]; drafted--; ran = false }
  :: atomic { !fenced && !fenceUnderWay && proposed < PLACES ->
       entry[proposed] = FENCE; proposed++; fenceUnderWay = true; overtaken[0] = true; overtaken[1] = true }
  :: atomic { proposed > 0 -> apply() }
  :: atomic { changes > 0 ->         /* the next leader applies what is left of the log, and remembers nothing */
       changes--;
       do :: proposed > 0 -> apply() :: break od;
       proposed = 0; drafted = 0; ran = false; fenceUnderWay = false; underWay[0] = 0; underWay[1] = 0 }
  od
}

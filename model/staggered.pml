/* Three members of a group, which restart one by one, each on the disk that it has or on a backup. The store has
   history that the backup lacks, so a log is either new or old. A member that has started polls the others, and votes
   for no log that is older than the best that it heard. It asks again for as long as its own is older.
   Nobody may lead on an old log unless it is suspect, since it would then never ask the store.

   Each -D flag below removes one rule and must produce a counterexample:
     ANY_FRAME_CLEARS            any frame from a member that is not suspect clears a replica
     CLEARED_BEFORE_CATCHING_UP  a leader that is not suspect clears a follower that still lacks its log
     CLEARED_OUTLIVES_A_START    a replica that starts is as clear as it was */

#define N 3
#define NOBODY N
#define ALL 7
#define BIT(i) (1 << i)

bool isNew[N] = true, cleared[N] = true;
bool joined[N] = true, floorIsNew[N];
byte answered[N];               /* the members that have answered the open round of polls */
bool heardNew[N];
byte leader = NOBODY;
bool follows[N];

#define VOTES(i, candidate) (joined[i] && (isNew[candidate] || !isNew[i] && !floorIsNew[i]))
#ifdef CLEARED_BEFORE_CATCHING_UP
#define HOLDS(i) true
#else
#define HOLDS(i) (isNew[i] == isNew[leader])
#endif

inline lead(who) { leader = who; follows[0] = false; follows[1] = false; follows[2] = false }

inline member(i, j, k) {
  if
  :: true ->                                                    /* it starts again, perhaps on the backup */
     if :: isNew[i] = false :: skip fi;
#ifndef CLEARED_OUTLIVES_A_START
     cleared[i] = false;
#endif
     joined[i] = false; floorIsNew[i] = false; answered[i] = BIT(i); heardNew[i] = false; follows[i] = false;
     if :: leader == i -> lead(NOBODY) :: else fi
  :: answered[i] != 0 -> answered[i] = answered[i] | BIT(j); heardNew[i] = heardNew[i] || isNew[j]
  :: answered[i] != 0 -> answered[i] = answered[i] | BIT(k); heardNew[i] = heardNew[i] || isNew[k]
  :: answered[i] == ALL ->                                      /* the lowest floor of all rounds counts */
     floorIsNew[i] = heardNew[i] && (!joined[i] || floorIsNew[i]);
     joined[i] = true; answered[i] = 0; heardNew[i] = false
  :: answered[i] == 0 && floorIsNew[i] && !isNew[i] -> answered[i] = BIT(i)
  :: VOTES(i, i) && (VOTES(j, i) || VOTES(k, i)) -> lead(i)
  :: joined[i] && leader != NOBODY && leader != i -> follows[i] = true
  :: follows[i] -> isNew[i] = isNew[leader]                     /* it takes the leader's log */
  :: follows[i] && cleared[leader] && HOLDS(i) -> cleared[i] = true
  :: follows[i] && cleared[i] -> cleared[leader] = true
  :: leader == i && isNew[i] -> cleared[i] = true               /* the store has nothing that it lacks */
#ifdef ANY_FRAME_CLEARS
  :: joined[j] && cleared[j] || joined[k] && cleared[k] -> cleared[i] = true
#endif
  fi;
  assert(leader == NOBODY || isNew[leader] || !cleared[leader])
}

init {
end:
  do
  :: atomic { member(0, 1, 2) }
  :: atomic { member(1, 2, 0) }
  :: atomic { member(2, 0, 1) }
  od
}

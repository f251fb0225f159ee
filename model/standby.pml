/* One group of three, which repair moves twice, each time past a member that hears nothing of it. Any node may miss
   any map. After the first move, a member may restart on an old or empty disk, as long as one member keeps all.
   A node that the group leaves has the last map that it saved, and keeps it. It may restart too.

   A restarted member polls those whom anybody names. The round must not end without an answer from a member that
   has all the moves: otherwise earlier members would serve an old log. Logs are left out, since pass.pml has them.

   Each -D flag below removes one rule and must produce a counterexample:
     NO_STANDBYS          a round never waits for the standbys
     OWN_STANDBYS         it waits for those of its own map, and not of the newest that any answer has
     ONLY_EMPTY_FORGETS   a member that restarts on a disk with some state is taken to remember
     JOINED_REMEMBERS     so is one whose round has ended, before it has caught up
     UNKNOWN_HEIR         repair moves a replica to a standby of which a member has yet to hear */

#define N 5
#define MAPS 5
#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

byte newest, members[MAPS], standbys[MAPS];   /* by the map's version */
byte movedAt;                                 /* the version of the last move */
byte everMembers = 7, known;
byte saved[N];                                /* the map on a node's disk, whose moves are in its log too */
byte polling, behind;                         /* it has restarted; its round has ended, and it has yet to catch up */
byte lostMap;                                 /* it has not got a map since its disk went back */
byte restarts = 3;

#define NOW members[newest]
#define WHOLE_BIT(k) ((saved[k] >= movedAt) << k)
#define WHOLE (NOW & (WHOLE_BIT(0) | WHOLE_BIT(1) | WHOLE_BIT(2) | WHOLE_BIT(3) | WHOLE_BIT(4)))
#define SERVING (WHOLE & ~polling & ~behind)
#define HAS_MAP(k) (!(everMembers & BIT(k)) || saved[k] == newest)
#define EMPTY_BIT(k) ((saved[k] == 0) << k)

#ifdef ONLY_EMPTY_FORGETS
#define FORGETFUL ((polling | behind) & (EMPTY_BIT(0) | EMPTY_BIT(1) | EMPTY_BIT(2) | EMPTY_BIT(3) | EMPTY_BIT(4)))
#else
#ifdef JOINED_REMEMBERS
#define FORGETFUL polling
#else
#define FORGETFUL (polling | behind)
#endif
#endif
#ifdef UNKNOWN_HEIR
#define HEIRS standbys[newest]
#else
#define HEIRS known
#endif

byte n, k, asked, named, awaited, best;       /* these are 0 between steps */

inline publish(newMembers, newStandbys) {
  members[newest + 1] = newMembers; standbys[newest + 1] = newStandbys; newest++; known = known & standbys[newest]
}

inline round(i) {
  named = BIT(i); awaited = BIT(i); best = saved[i];
  do
  :: asked == awaited -> break
  :: else ->
       asked = awaited;
       for (k : 0 .. N - 1) {
         if
         :: asked & BIT(k) ->
              named = named | members[saved[k]];
#ifndef OWN_STANDBYS
              best = (saved[k] > best -> saved[k] : best)
#endif
         :: else
         fi
       };
       awaited = awaited | named;
#ifndef NO_STANDBYS
       if :: COUNT(named & FORGETFUL) >= 2 -> awaited = awaited | standbys[best] :: else fi
#endif
  od;
  assert(asked & WHOLE);
  polling = polling & ~BIT(i); behind = behind | BIT(i);
  k = 0; asked = 0; named = 0; awaited = 0; best = 0
}

/* The two others commit the move, and the heir copies their log. */
inline move(i, heir) {
  publish(NOW & ~BIT(i) | BIT(heir), standbys[newest] & ~BIT(heir));
  movedAt = newest; everMembers = everMembers | BIT(heir);
  for (k : 0 .. N - 1) { if :: NOW & BIT(k) -> saved[k] = newest :: else fi };
  k = 0
}

#define MAY_MOVE(i, heir) (newest < MAPS - 1 && (NOW & ~lostMap & BIT(i)) && (HEIRS & BIT(heir)) && \
  COUNT(SERVING & ~BIT(i)) == 2)

inline node(i) {
  if
  :: newest < MAPS - 1 && !(everMembers & BIT(i)) -> publish(NOW, standbys[newest] ^ BIT(i))  /* named, or dropped */
  :: saved[i] < newest && (everMembers & BIT(i)) && !(NOW & ~WHOLE & BIT(i)) ->
       saved[i] = newest; lostMap = lostMap & ~BIT(i)
  :: i == 2 && MAY_MOVE(i, 3) -> move(i, 3)
  :: i > 0 && movedAt > 0 && MAY_MOVE(i, 4) -> move(i, 4)  /* the other moves differ only in names */
  :: restarts > 0 && movedAt > 0 && (everMembers & BIT(i)) ->
       restarts--; polling = polling | BIT(i); behind = behind & ~BIT(i);
       do
       :: saved[i] > 0 && (NOW & BIT(i)) && (WHOLE & ~BIT(i)) -> saved[i]--; lostMap = lostMap | BIT(i)
       :: break
       od
  :: polling & BIT(i) -> round(i)
  :: behind & BIT(i) -> behind = behind & ~BIT(i); saved[i] = (saved[i] < movedAt -> movedAt : saved[i])
  :: else
  fi
}

init {
  members[0] = 7;
end:
  do
  :: atomic { HAS_MAP(0) && HAS_MAP(1) && HAS_MAP(2) && HAS_MAP(3) && HAS_MAP(4) -> known = standbys[newest] }
  :: atomic { if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: n = 4 fi; node(n); n = 0 }
  od
}

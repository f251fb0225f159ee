/* A and B have confirmed an entry that C lacks. C led before them, and may not know that it is deposed. A starts again,
   and has lost the entry or cannot read it. B may come back on an old disk at any time, and then takes no part
   until A has answered it. Once A has joined, its floor must cover the entry.

   Each -D flag below removes one rule and must produce a counterexample:
     ANSWERS_SUFFICE       A joins on the answers of B and C, with no leader
     HEARTBEAT_SUFFICES    a leader counts though no majority has confirmed it
     RESTART_KEEPS_LEADER  a leader still counts after A has met a new run of B
     FLOOR_FALLS           A lowers its floor on later answers */

bool hasB = true, hasC, oldB, leadsB, leadsC = true;
bool metOldB, answeredB, answeredC, led, joined, floor;

#ifdef HEARTBEAT_SUFFICES
#define LEADER (leadsB || leadsC)
#else
#define LEADER leadsB
#endif

#ifdef ANSWERS_SUFFICE
#define COVERED (answeredB && answeredC)
#else
#define COVERED (answeredB && answeredC && led)
#endif

init {
end:
  do
  :: atomic { !oldB && !leadsB -> leadsB = true; leadsC = false }
  :: atomic { leadsB -> hasC = true }
  :: atomic { !oldB -> oldB = true; hasB = false; leadsB = false }
  :: atomic { LEADER -> led = true }
  :: atomic { oldB && !metOldB -> metOldB = true;
#ifndef RESTART_KEEPS_LEADER
       led = false
#endif
     }
  :: atomic { !joined && oldB == metOldB -> answeredB = true; floor = floor || hasB }
  :: atomic { !joined -> answeredC = true; floor = floor || hasC }
  :: atomic { COVERED -> joined = true }
#ifdef FLOOR_FALLS
  :: atomic { joined -> floor = hasB || hasC }
#endif
  :: atomic { joined && !floor -> assert(false) }
  od
}

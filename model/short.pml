/* Five members of a group start after their logs were damaged. A log is a length, since all are parts of one history.
   What a majority had may have been confirmed. Any number of members have lost entries and know it, and a minority is
   empty. A short member answers no poll until its loss is covered, and nobody joins until all answer.
   By then, some log must have all that a majority had.

   Each -D flag below removes one rule and must produce a counterexample:
     ANY_ANSWER_COVERS     one answer from a member with a log is enough
     EMPTY_MEMBERS_COUNT   an empty member's answer counts as that of a whole one
     OLD_SUMMARY_COUNTS    a member that could not read its log believes a summary that may be older */

#define N 5
#define LONGEST 2

byte had[N], has[N], believes[N];
bool isShort[N], blind[N], isEmpty[N];

#ifdef EMPTY_MEMBERS_COUNT
#define WHOLE(j) (!isShort[j])
#else
#define WHOLE(j) (!isShort[j] && !isEmpty[j])
#endif

byte i, j, count, best;

inline ask(who) {
  count = 0; best = has[who];
  for (j : 0 .. N - 1) {
    if
    :: WHOLE(j) -> count++; best = (has[j] > best -> has[j] : best)
    :: else
    fi
  }
  if
#ifdef ANY_ANSWER_COVERS
  :: count > 0 -> isShort[who] = false
#endif
  :: count > 0 && (2 * (N - count) <= N || !blind[who] && best >= believes[who]) -> isShort[who] = false
  :: else
  fi;
  count = 0; best = 0; j = 0
}

init {
  for (i : 0 .. N - 1) {
    atomic {
      select (j : 0 .. LONGEST);
      had[i] = (i > 0 && j > had[i - 1] -> had[i - 1] : j);     /* sorted, since the members are alike */
      has[i] = had[i]; believes[i] = had[i]; j = 0;
      if
      :: skip
      :: count < N / 2 -> count++; isEmpty[i] = true; has[i] = 0
      :: isShort[i] = true;
         do :: has[i] > 0 -> has[i]-- :: break od;
         if
         :: skip
         :: believes[i] = has[i];
#ifndef OLD_SUMMARY_COUNTS
            blind[i] = true
#endif
         fi
      fi
    }
  }
  count = 0;
end:
  do
  :: atomic { isShort[0] -> ask(0) }
  :: atomic { isShort[1] -> ask(1) }
  :: atomic { isShort[2] -> ask(2) }
  :: atomic { isShort[3] -> ask(3) }
  :: atomic { isShort[4] -> ask(4) }
  :: !isShort[0] && !isShort[1] && !isShort[2] && !isShort[3] && !isShort[4] -> break
  od;
  for (j : 0 .. N - 1) { best = (has[j] > best -> has[j] : best) }
  assert(best >= had[N / 2])
}

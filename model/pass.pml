/* One group, whose members may be cut off for any time and return, and may restart and forget everything.
   A run joins when every member that anybody names has answered it, or with a pass: the leader's word that the group
   has committed an entry which was made after the run began. There are two scenes:

   - Three voters and a spare. Repair moves one member to the spare, and then another to the node that was left out,
     which may still run with all that it once knew.
   - Five voters, and no move.

   Entries form a tree, and a log is named by its last entry. As in the library, a member goes by the voters of the
   last entry that it knows to be committed. All committed entries must lie on one branch.

   Each -D flag below removes one rule and must produce a counterexample:
     PASS_FOR_OLD_ENTRY  a leader that a majority follows gives a pass without a new entry
     PASS_BEFORE_COMMIT  a leader gives a pass as soon as it has made the entry
     PASS_WITHOUT_FLOOR  a run that has a pass votes for a log that lacks the entry
     PASS_WITHOUT_TERM   it keeps the term of its disk
     SILENT_IS_REMOVED   repair marks a silent node as removed, so that no run waits for it
     SWAP_AT_ONCE        one entry promotes the new member and removes the old one */

#define N 5
#define ENTRIES 9
#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s, voters) (2 * COUNT((s) & (voters)) > COUNT(voters))

/* Entries are numbered in the order in which they were made. Entry 0 is the bootstrap. */
byte made, termOf[ENTRIES], votersAt[ENTRIES];
short branch[ENTRIES];          /* the entry, and all before it */
byte committed;                 /* the newest that anybody has committed */
#define HAS(log, entry) (branch[log] & BIT(entry))
#define BEHIND(a, b) (termOf[a] < termOf[b] || termOf[a] == termOf[b] && a < b)

mtype = { waiting, follower, candidate, leader };
mtype role[N] = waiting;
byte term[N], last[N], commit[N], floor[N];
byte began[N];                  /* the last entry that was made before this run */
byte backers[N];                /* who has voted for it, or has acknowledged its last entry. They may have forgotten */
#define VOTERS(i) votersAt[commit[i]]

byte nodes, writes, changes;    /* how many the scene has, or has left */
byte mayCampaign, mayRestart;   /* one node of each set does so, once */

#ifdef PASS_FOR_OLD_ENTRY
#define IN_TERM(k, i) ((role[k] != waiting && term[k] == term[i]) << k)
#define PASSES(i, j) MAJORITY(IN_TERM(0, i) | IN_TERM(1, i) | IN_TERM(2, i) | IN_TERM(3, i) | IN_TERM(4, i), VOTERS(i))
#else
#define PASSES(i, j) (PASS(i) > began[j] && termOf[PASS(i)] == term[i])
#endif
#ifdef PASS_BEFORE_COMMIT
#define PASS(i) last[i]
#else
#define PASS(i) commit[i]
#endif

inline append(i, voters) {
  made++; termOf[made] = term[i]; votersAt[made] = voters; branch[made] = branch[last[i]] | BIT(made);
  last[i] = made; backers[i] = BIT(i)
}

inline follow(j, newTerm) { role[j] = follower; term[j] = newTerm; backers[j] = 0; began[j] = 0 }

inline hear(i, j) {
  if :: term[j] > term[i] -> term[i] = term[j] :: else fi;
  if :: BEHIND(floor[i], last[j]) && BEHIND(last[i], last[j]) -> floor[i] = last[j] :: else fi
}

#define IDLE(i) (role[i] == leader && commit[i] == last[i] && made < ENTRIES - 1)
#define MAY_CHANGE(i, size) (IDLE(i) && changes > 0 && COUNT(VOTERS(i)) == size)

inline pair(i, j) {
  if
  :: role[i] == candidate && role[j] != waiting && (VOTERS(i) & BIT(j)) && term[j] < term[i] &&
     !BEHIND(last[i], last[j]) && !BEHIND(last[i], floor[j]) ->
       follow(j, term[i]); backers[i] = backers[i] | BIT(j)
  :: role[i] == leader && role[j] != waiting && (VOTERS(i) & BIT(j)) && term[j] <= term[i] ->
       assert(role[j] != leader || term[j] < term[i]);
       follow(j, term[i]); last[j] = last[i]; commit[j] = commit[i];
       if :: !BEHIND(last[j], floor[j]) -> floor[j] = 0 :: else fi;
       if :: commit[i] != last[i] -> backers[i] = backers[i] | BIT(j) :: else fi;
       if
       :: MAJORITY(backers[i], VOTERS(i)) ->
            assert(HAS(last[i], committed) || HAS(committed, last[i]));
            commit[i] = last[i]; backers[i] = 0;
            if :: HAS(last[i], committed) -> committed = last[i] :: else fi
       :: else
       fi
  :: role[i] == leader && role[j] == waiting && j < nodes && PASSES(i, j) ->
#ifndef PASS_WITHOUT_FLOOR
       floor[j] = PASS(i);
#endif
#ifndef PASS_WITHOUT_TERM
       if :: term[j] < term[i] -> term[j] = term[i] :: else fi;
#endif
       follow(j, term[j])
  :: MAY_CHANGE(i, 3) && !(VOTERS(i) & BIT(j)) && role[j] != waiting && term[j] <= term[i] ->
       follow(j, term[i]); last[j] = last[i]; commit[j] = commit[i]; floor[j] = 0;  /* a learner has caught up */
       changes--;
#ifdef SWAP_AT_ONCE
       append(i, (VOTERS(i) | BIT(j)) & ~BIT((j + 3) % 4))
#else
       append(i, VOTERS(i) | BIT(j))
#endif
  :: MAY_CHANGE(i, 4) && (VOTERS(i) & BIT(j)) -> changes--; append(i, VOTERS(i) & ~BIT(j))
  fi
}

inline member(i, a, b, c, d) {
  if
  :: pair(i, a)
  :: pair(i, b)
  :: pair(i, c)
  :: pair(i, d)
  :: IDLE(i) && writes > 0 -> writes--; append(i, VOTERS(i))
  :: role[i] == follower && (VOTERS(i) & mayCampaign & BIT(i)) && !BEHIND(last[i], floor[i]) ->
       mayCampaign = 0; role[i] = candidate; term[i]++; backers[i] = BIT(i)
  :: role[i] == candidate && MAJORITY(backers[i], VOTERS(i)) && made < ENTRIES - 1 ->
       role[i] = leader; append(i, votersAt[last[i]])
  :: role[i] != waiting && (mayRestart & BIT(i)) ->
       mayRestart = 0; role[i] = waiting; began[i] = made; backers[i] = 0; floor[i] = 0;
       term[i] = 0; last[i] = 0; commit[i] = 0
  :: role[i] == waiting && i < nodes ->                                            /* everybody answers */
       hear(i, a); hear(i, b); hear(i, c);
#ifndef SILENT_IS_REMOVED
       hear(i, d);
#endif
       follow(i, term[i])
  fi
}

init {
  atomic {
    branch[0] = BIT(0); termOf[0] = 1; follow(0, 1); follow(1, 1); follow(2, 1); role[0] = leader;
    if
    :: nodes = 4; votersAt[0] = 7; changes = 4; writes = 1; mayCampaign = 15
    :: nodes = 4; votersAt[0] = 7; changes = 3; writes = 1; mayCampaign = 12; mayRestart = 15
    :: nodes = 5; votersAt[0] = 31; writes = 2; mayCampaign = 16; mayRestart = 19; follow(3, 1); follow(4, 1)
    fi
  };
end:
  do
  :: atomic { member(0, 1, 2, 3, 4) }
  :: atomic { member(1, 2, 3, 4, 0) }
  :: atomic { member(2, 3, 4, 0, 1) }
  :: atomic { member(3, 4, 0, 1, 2) }
  :: atomic { member(4, 0, 1, 2, 3) }
  od
}

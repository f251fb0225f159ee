/* One shard and one partition, each of which may restart as a whole, on its newest disks or on a backup, while the
   store may be down. The root A is revoked, and the root B is live. The partition's only permit is B's. The backups
   have neither. An operator may vouch for disks that are current, and may put the newest disks back.

   Each -D flag below removes one rule and must produce a counterexample:
     SUSPECT_RENEWS    a suspect shard renews views, and a suspect partition takes effects
     SUSPECT_CONFIRMS  a suspect partition answers a delivery
     SUSPECT_DELIVERS  a suspect shard delivers its feed
     SUSPECT_SEALS     a suspect group seals batches, whose numbers hide the lost ones
     SILENCE_CLEARS    a store that does not answer counts as one without a newer batch
     IDLE_SEALS        a group in which nothing has changed seals a batch before it has seen the other cleared
     CHANGED_IS_IDLE   a group that has changed holds its empty batch back too
     NO_CONTROL_CHECK  the control group does not compare itself with the newest restore point
     SUSPECT_CHANGES   a suspect control group makes changes, also for a key that was revoked */

#define A 1
#define B 2
#define C 3

typedef Shard { byte feed[3]; byte length; byte sealed };
typedef Partition { byte applied; byte fenced; bool permit; byte sealed };

Shard shard, newestShard;
Partition part, newestPart;
bool oldShard, oldPart;         /* it runs on a backup. No replica knows this */
bool suspectShard, suspectPart;
bool storeUp;

/* A second group, whose backup lacks no batch. A change in it, such as an open permit, is in no batch's notes. */
byte idleSealed, idleNewest, idleArchived;
bool oldIdle, suspectIdle, touched, sawCleared;
bool ranOn;                     /* it has changed on the backup, or has seen the shard cleared */

#define BIT(root) (1 << root)
#define ARCHIVED 1              /* each group's newest batch in the store. A backup has none */

inline copyShard(to, from) {
  to.feed[0] = from.feed[0]; to.feed[1] = from.feed[1]; to.feed[2] = from.feed[2];
  to.length = from.length; to.sealed = from.sealed
}
inline copyPart(to, from) {
  to.applied = from.applied; to.fenced = from.fenced; to.permit = from.permit; to.sealed = from.sealed
}

#define HAS(root) (shard.feed[0] == root || shard.feed[1] == root || shard.feed[2] == root)
inline cut(root) { shard.feed[shard.length] = root; shard.length++ }

#ifdef SUSPECT_RENEWS
#define SERVES true
#else
#define SERVES (!suspectShard && !suspectPart)
#endif
#ifdef SUSPECT_CONFIRMS
#define ANSWERS true
#else
#define ANSWERS (!suspectPart)
#endif
#ifdef SUSPECT_DELIVERS
#define DELIVERS true
#else
#define DELIVERS (!suspectShard)
#endif
#ifdef SILENCE_CLEARS
#define RULED_OUT(sealed) (!storeUp || sealed >= ARCHIVED)
#else
#define RULED_OUT(sealed) (storeUp && sealed >= ARCHIVED)
#endif
#ifdef IDLE_SEALS
#define MAY_SEAL true
#else
#ifdef CHANGED_IS_IDLE
#define MAY_SEAL sawCleared
#else
#define MAY_SEAL (touched || sawCleared)
#endif
#endif

/* It and the shard go back to their backups together. The operator then puts the newest disks back. */
inline idleGroup() {
  if
  :: atomic { !oldIdle && !oldShard && idleArchived == 0 ->
       copyShard(newestShard, shard); copyShard(shard, noShard); oldShard = true; suspectShard = true;
       idleNewest = idleSealed; oldIdle = true; suspectIdle = true; touched = false; sawCleared = false; ranOn = false }
  :: atomic { oldIdle ->
       assert(ranOn || idleNewest >= idleArchived);                            /* they are not refused for nothing */
       idleSealed = idleArchived; oldIdle = false; suspectIdle = true; touched = false; sawCleared = false }
  :: atomic { storeUp && idleSealed >= idleArchived -> suspectIdle = false }
  :: atomic { !suspectIdle && !suspectShard -> sawCleared = true; ranOn = true }
  :: atomic { !suspectIdle -> touched = true; ranOn = true }
  :: atomic { !suspectIdle && storeUp && idleSealed == 0 ->                    /* an empty batch is due */
       if
       :: MAY_SEAL -> idleSealed = 1; idleArchived = 1; touched = false
       :: else -> assert(!touched)                                             /* a backup without the change is old */
       fi }
  fi
}

/* The control group. The newest restore point has the version ARCHIVED, which revoked an API key. */
byte controlVersion = ARCHIVED;
bool oldControl, suspectControl;

#ifdef NO_CONTROL_CHECK
#define HAS_POINT true
#else
#define HAS_POINT (controlVersion >= ARCHIVED)
#endif
#ifdef SUSPECT_CHANGES
#define CHANGES true
#else
#define CHANGES (!suspectControl)
#endif

inline controlGroup() {
  if
  :: atomic { controlVersion = 0; oldControl = true; suspectControl = true }
  :: atomic { controlVersion = ARCHIVED; oldControl = false; suspectControl = true }
  :: atomic { storeUp && HAS_POINT -> suspectControl = false }
  :: atomic { CHANGES && oldControl -> assert(false) }                         /* the revoked key changes nothing */
  fi
}

init {
  Shard noShard;
  Partition noPart;
  atomic {
    cut(A); shard.sealed = ARCHIVED;
    part.applied = 1; part.fenced = BIT(A); part.permit = true; part.sealed = ARCHIVED
  };
end:
  do
  :: storeUp = !storeUp
  :: idleGroup()
  :: controlGroup()
  :: suspectShard = true
  :: suspectPart = true
  :: atomic { !oldShard -> copyShard(newestShard, shard); copyShard(shard, noShard); oldShard = true; suspectShard = true }
  :: atomic { !oldPart -> copyPart(newestPart, part); copyPart(part, noPart); oldPart = true; suspectPart = true }
  :: atomic { oldShard -> copyShard(shard, newestShard); oldShard = false; suspectShard = true }
  :: atomic { oldPart -> copyPart(part, newestPart); oldPart = false; suspectPart = true }

  :: atomic { RULED_OUT(shard.sealed) || !oldShard -> suspectShard = false }   /* by the store, or by a vouch */
  :: atomic { RULED_OUT(part.sealed) || !oldPart -> suspectPart = false }
#ifdef SUSPECT_SEALS
  :: shard.sealed = ARCHIVED
  :: part.sealed = ARCHIVED
#endif

  :: atomic { !HAS(B) -> cut(B) }                                              /* a cut never waits */
  :: atomic { !HAS(C) -> cut(C) }
  :: atomic { DELIVERS && part.applied < shard.length ->                       /* nor does a partition's fence */
       part.fenced = part.fenced | BIT(shard.feed[part.applied]); part.applied++ }
  :: atomic { !suspectShard && ANSWERS && HAS(B) && (part.fenced & BIT(B)) && !part.permit ->
       assert(!oldPart) }                                                      /* B is acknowledged with no permit open */
  :: atomic { SERVES && part.applied >= shard.length ->                        /* the view is current */
       assert(part.fenced & BIT(A));                                           /* a revoked token commits nothing */
       assert(!HAS(B) || part.fenced & BIT(B));                                /* no fence has been passed over */
       assert(!HAS(C) || part.fenced & BIT(C)) }
  od
}

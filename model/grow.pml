/* Growing a service. Partition 0 exists, and partition 1 is added at any moment. One root id has two epochs,
   each with one carrier, and the first carrier may be adopted by a root Q of another shard. Each group is one atomic
   state machine. Nodes and shards learn of the map at any time, or never. fence.pml has the races of a rebind.
   Each -D flag below removes one rule and must produce a counterexample:
     FENCE_BY_MAP          send a fence where the shard's present map would put the root
     ADOPT_WITHOUT_LAYOUT  let the adopting shard find the carrier's partition by its slot
     UNSIGNED_LAYOUT       leave the layout out of the token's MAC
     ANY_LAYOUT            let a partition take a call that names another's layout
     LAYOUT_PER_EPOCH      choose a layout anew for each epoch
     LEAF_OF_ANY_LAYOUT    let the verifier take any partition's leaf for the service
     ROOTS_WHILE_FOUNDING  put roots in a partition that empty disks may still start anew
     FOUND_ANY_TIME        let empty disks start an added partition whenever they like */
#define Q 2
#define ROOTS 3
#define BIT(r) (1 << (r))
#define IN(set, r) (((set) & BIT(r)) != 0)
#define NONE 2

mtype = { absent, founding, founded };
mtype map = absent;         /* partition 1, in the control group's map */
mtype shardMap = absent;    /* and in the home shard's copy */
bool running;               /* partition 1 has a leader */

byte created, cut, acked;   /* sets of roots; 0 and 1 are the id's epochs */
byte layout[2];             /* the home shard's record of each epoch */
byte adoptedAt = NONE;      /* where Q's shard believes that the first carrier acts */
byte fenced[2];             /* sets of roots, by partition */
bool granted[2];            /* the first carrier may act under Q, by partition */
byte rows[2 * ROOTS];       /* by partition and root */
byte world[ROOTS];          /* what really happened under each root */
byte stateAt = NONE;        /* the partition that has the id's state */

#ifdef ROOTS_WHILE_FOUNDING
#define TAKES_ROOTS (shardMap != absent && running)
#else
#define TAKES_ROOTS (shardMap == founded && running)
#endif

inline choose(into) {
  if :: into = 0 :: TAKES_ROOTS -> into = 1 fi
}

proctype grow() {
  map = founding;
  if :: shardMap = map :: skip fi;
  running = true;
  map = founded;
  shardMap = map
}

/* Every disk of partition 1 is lost. It stays down, unless its members may found it. */
proctype wipe() {
  atomic {
    if
    :: running ->
       fenced[1] = 0; granted[1] = false; rows[ROOTS] = 0; rows[ROOTS + 1] = 0; rows[ROOTS + Q] = 0;
#ifndef FOUND_ANY_TIME
       running = (map == founding)
#endif
    :: skip
    fi
  }
}

proctype create(byte e) {
end:
  atomic {
    e == 0 || IN(cut, 0) ->
#ifdef LAYOUT_PER_EPOCH
    choose(layout[e]);
#else
    if :: e == 0 -> choose(layout[0]) :: else -> layout[1] = layout[0] fi;
#endif
    created = created | BIT(e)
  }
}

proctype effect(byte e) {
  byte named, p, r;
end:
  atomic {
    IN(created, e) -> named = layout[e];
#ifdef UNSIGNED_LAYOUT
    if :: named = 1 - named :: skip fi;
#endif
    if :: p = named :: p = 0 fi                        /* a stale route goes by the slot alone */
  };
  atomic {
    if
#ifndef ANY_LAYOUT
    :: p != named -> goto done
#endif
    :: p == 1 && !running -> goto done
    :: else
    fi;
    if
    :: !IN(fenced[p], e) -> r = e
    :: IN(fenced[p], e) && e == 0 && granted[p] && !IN(fenced[p], Q) -> r = Q
    :: else -> goto done
    fi;
    assert(!IN(acked, r));                             /* P1 */
    assert(stateAt == NONE || stateAt == p);           /* an id finds its state in every epoch */
    stateAt = p; rows[p * ROOTS + r]++; world[r]++
  };
done: skip
}

proctype rebind() {
end:
  atomic {
    IN(created, 0) && !IN(cut, Q) ->
#ifdef ADOPT_WITHOUT_LAYOUT
    adoptedAt = 0
#else
    adoptedAt = layout[0]
#endif
  };
  granted[layout[0]] = true
}

proctype revoke(byte r) {
  byte p, leaf;
end:
  atomic {
    r == Q || IN(created, r) -> cut = cut | BIT(r);
    if
    :: r == Q -> p = adoptedAt
#ifdef FENCE_BY_MAP
    :: else -> choose(p)
#else
    :: else -> p = layout[r]
#endif
    fi;
    if :: p == NONE -> acked = acked | BIT(r); goto done :: else fi
  };
endDown:
  atomic { p == 0 || running -> fenced[p] = fenced[p] | BIT(r) };
  acked = acked | BIT(r);
endDownAgain:
  atomic {                                             /* any partition signs a leaf for a fence that it is sent */
    p == 0 || running ->
    if
    :: leaf = p
#ifdef LEAF_OF_ANY_LAYOUT
    :: leaf = 0
#endif
    fi;
    assert(rows[leaf * ROOTS + r] == world[r])         /* P4: the certificate's count is exact */
  };
done: skip
}

init {
  atomic {
    run grow(); run wipe(); run create(0); run create(1); run effect(0); run effect(1); run rebind();
    run revoke(0); run revoke(1); run revoke(Q)
  }
}

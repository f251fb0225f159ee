/* One permit, and everything that may end it. The holder may pause or die at any step. A request that
   it has sent lands, or is lost, within LIMIT ticks, as the service's owner has declared. Nothing may land
   once the permit has ended, since a revoke can be acknowledged from then on.
   Each -D flag below removes one rule and must produce a counterexample:
     TIME_FROM_START    run the declared time from the permit's start
     NO_DECLARED_WAIT   end the permit as soon as its holder has stopped
     SILENCE_IS_DEATH   report a holder as stopped without holding its lock
     VOID_ANY           let the resolver take an attempt that was not admitted as voidable
     FOUND_IS_STARTED   let the resolver say "found" while the handler is still at work
     ANY_UPSTREAMS_WORD use the resolver and the declared time of another upstream than the request went to */
#define LIMIT 2

bool open = true;
bool voidable;              /* recorded at Admit: the upstream refuses the attempt once it is voided */
bool alive = true;          /* the holder's process, which has the lock for as long as it lives */
bool reported;              /* the sink's log says that the holder sends no more */
bool sent, begun, finished; /* the request is on its way; its handler has started; it is over, or lost */
bool voided;
bool moved;                 /* the request went to an upstream that has no resolver and no declaration */
byte flight;                /* ticks since the request was sent */
byte waited;                /* ticks of the declared time that this leader has seen */

proctype holder() {
  if
  :: atomic { alive -> sent = true };
     if
     :: atomic { alive && finished -> open = false }    /* a whole answer */
     :: atomic { alive -> reported = true }             /* a timeout, and it says so */
     :: !alive
     fi
  :: !alive
  fi
}

proctype crash() { if :: alive = false :: skip fi }

proctype successor() {
#ifndef SILENCE_IS_DEATH
end:
  !alive;
#endif
  reported = true
}

proctype upstream() {
end:
  sent;
  if
  :: atomic { !(voided && voidable) -> begun = true };
     atomic { assert(open); finished = true }           /* the effect itself */
  :: atomic { !begun -> finished = true }
  fi
}

#ifdef ANY_UPSTREAMS_WORD
#define APPLIES true
#else
#define APPLIES (!moved)
#endif
#ifdef VOID_ANY
#define LISTED true
#else
#define LISTED voidable
#endif
#ifdef FOUND_IS_STARTED
#define FOUND begun
#else
#define FOUND (begun && finished)
#endif

proctype resolver() {
end:
  if
  :: atomic { APPLIES && LISTED && (moved || !begun) -> voided = !moved }
  :: APPLIES && LISTED && FOUND
  fi;
  open = false
}

#ifdef TIME_FROM_START
#define RUNNING true
#else
#define RUNNING reported
#endif
#ifdef NO_DECLARED_WAIT
#define ELAPSED reported
#else
#define ELAPSED (waited > LIMIT)
#endif

proctype leader() {
end:
  do
  :: atomic {                                           /* time passes, but no request outlasts the declaration */
       open && !(sent && !finished && flight == LIMIT && !moved) && waited <= LIMIT ->
       flight = flight + (sent && !finished && !moved);
       waited = waited + RUNNING
     }
  :: atomic { open && waited > 0 -> waited = 0 }        /* a new leader starts again */
  :: atomic { open && APPLIES && ELAPSED -> open = false }
  od
}

init {
  atomic {
    if :: voidable = true :: skip fi;
    if :: moved = true :: skip fi;
    run holder(); run crash(); run successor(); run upstream(); run resolver(); run leader()
  }
}

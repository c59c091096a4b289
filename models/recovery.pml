/*
 * The recovery rule (Recovery.java, docs/fault-model.md). Run it with models/check recovery.
 *
 * A vote and an acknowledgement are both a promise: a durable fact that a collector (a candidate
 * or a leader) counts toward a majority. Raft is safe if two majorities always share a replica
 * that remembers its promise. The model checks exactly that, while disks are rolled back:
 *
 *   Collectors 0 and 1 compete. A replica promises to at most one of them.
 *   Never do both collect a majority.
 *
 * For votes, they are two candidates of one term. For acknowledgements, they are a leader that
 * commits an entry and a later candidate that lacks it. A replica is "fenced" against a collector
 * if it refuses it: it has voted for the other, or recovered in that term, or holds the entry, or
 * has seen the higher term. A recovery inherits the fences of its round-two responders.
 *
 * An administrator may assert that a recovering replica's disk is intact. The replica then counts
 * itself toward its recovery quorum, until its recovery ends or starts again.
 *
 * Each message waits in its own slot and is delivered at any later time, or never.
 * Not modelled: the log copy, snapshots, and more than one contested term or entry.
 */

/* MAX_DAMAGED limits the replicas that have lost state and not yet recovered. */
#ifdef MUTATION_TWO_OLD_DISKS
#define MAX_DAMAGED 2
#undef N
#define N 3
#undef RESTARTS
#define RESTARTS 2
#else
#define MAX_DAMAGED 1
#endif

#ifndef N
#define N 5 /* replicas: 3 or 5 */
#endif
#ifndef RESTARTS
#define RESTARTS 1 /* in total, each with an intact or a rolled-back disk */
#endif
#ifndef FIRST_RESTARTED
#define FIRST_RESTARTED 0 /* replicas below this index never restart */
#endif

#ifdef MUTATION_QUORUM_INCLUDES_SELF
#define RECOVERY_QUORUM (N / 2)
#else
#define RECOVERY_QUORUM (N / 2 + 1)
#endif
#ifdef MUTATION_NO_CRASH_VECTORS
#define DISCARD_SUPERSEDED 0
#else
#define DISCARD_SUPERSEDED 1
#endif
#ifdef MUTATION_VOTE_IN_RECOVERED_TERM
#define INHERIT_FENCES 0
#else
#define INHERIT_FENCES 1
#endif

#ifdef MUTATION_ASSERTED_OLD_DISK
#define MAY_ASSERT(replica) true
#else
#define MAY_ASSERT(replica) !(damaged & BIT(replica))
#endif

#define BIT(index) (1 << (index))
#define COUNT_BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

#define ACTIVE 0
#define ROUND_ONE 1
#define ROUND_TWO 2

typedef Message {
  bool pending;
  byte fences;
  byte incarnations[N];
}

typedef Replica {
  byte fences;          /* durable: the set of collectors that it refuses */
  byte incarnations[N]; /* durable: the crash vector */
  byte phase;
  byte counted;         /* the set of promises, or of recovery responses, that it has counted */
  Message inbox[N];     /* by sender: a promise while ACTIVE, else a recovery response */
}

Replica replicas[N];
byte winners;
byte damaged;
byte asserted;
byte restart_count;
hidden byte i, j;

inline send_message(sender, receiver) {
  replicas[receiver].inbox[sender].pending = true;
  replicas[receiver].inbox[sender].fences =
      (replicas[receiver].phase == ROUND_TWO && INHERIT_FENCES -> replicas[sender].fences : 0);
  for (i : 0 .. N - 1) {
    replicas[receiver].inbox[sender].incarnations[i] = replicas[sender].incarnations[i]
  }
}

inline clear_message(sender, receiver) {
  replicas[receiver].inbox[sender].pending = false;
  replicas[receiver].inbox[sender].fences = 0;
  for (i : 0 .. N - 1) {
    replicas[receiver].inbox[sender].incarnations[i] = 0
  }
}

/* A new nonce invalidates every response that is counted or in flight. */
inline start_phase(starting, new_phase) {
  replicas[starting].phase = new_phase;
  replicas[starting].counted = 0;
  asserted = (new_phase == ROUND_TWO -> asserted : asserted & ~BIT(starting));
  for (j : 0 .. N - 1) {
    clear_message(j, starting)
  }
}

/* Merges the crash vector of `holder`, and recovers again on a higher own incarnation. */
inline merge_incarnations(replica, holder) {
  j = (holder.incarnations[replica] > replicas[replica].incarnations[replica]);
  for (i : 0 .. N - 1) {
    if
    :: holder.incarnations[i] > replicas[replica].incarnations[i] ->
       replicas[replica].incarnations[i] = holder.incarnations[i];
       replicas[replica].counted = replicas[replica].counted & ~(DISCARD_SUPERSEDED << i)
    :: else
    fi
  };
  if
  :: j && replicas[replica].phase != ROUND_ONE -> start_phase(replica, ROUND_ONE)
  :: else
  fi
}

#define HAS_RECOVERY_QUORUM(replica) \
  (COUNT_BITS(replicas[replica].counted | (asserted & BIT(replica))) >= RECOVERY_QUORUM)

inline check_quorum(replica) {
  if
  :: replicas[replica].phase == ACTIVE && (replicas[replica].counted & BIT(replica)) &&
         COUNT_BITS(replicas[replica].counted) > N / 2 ->
     winners = winners | BIT(replica);
     assert(winners != (BIT(0) | BIT(1)))
  :: replicas[replica].phase == ROUND_ONE && HAS_RECOVERY_QUORUM(replica) ->
     replicas[replica].incarnations[replica]++;
     start_phase(replica, ROUND_TWO)
  :: replicas[replica].phase == ROUND_TWO && HAS_RECOVERY_QUORUM(replica) ->
     damaged = damaged & ~BIT(replica);
     start_phase(replica, ACTIVE)
  :: else
  fi
}

#define SLOT replicas[destination].inbox[source]
#define IS_AWAITED (!SLOT.pending && !(replicas[destination].counted & BIT(source)))

/* Everything that `source` sends to `destination`. */
proctype Link(byte source, destination) {
end:
  do
  :: d_step { /* Promise. */
       IS_AWAITED && destination < 2 && replicas[destination].phase == ACTIVE &&
           replicas[source].phase == ACTIVE && !(replicas[source].fences & BIT(destination)) &&
           (source == destination || (replicas[destination].counted & BIT(destination))) ->
       replicas[source].fences = replicas[source].fences | BIT(1 - destination);
       if
       :: source == destination -> replicas[source].counted = BIT(source)
       :: else -> send_message(source, destination)
       fi;
       skip
     }
  :: d_step { /* Answer a recovery request, in any phase. */
       IS_AWAITED && source != destination && replicas[destination].phase != ACTIVE ->
       merge_incarnations(source, replicas[destination]);
       send_message(source, destination);
       skip
     }
  :: d_step { /* Deliver. */
       SLOT.pending ->
       merge_incarnations(destination, SLOT);
       if
       :: SLOT.pending && (!DISCARD_SUPERSEDED ||
              SLOT.incarnations[source] == replicas[destination].incarnations[source]) ->
          replicas[destination].counted = replicas[destination].counted | BIT(source);
          replicas[destination].fences = replicas[destination].fences | SLOT.fences
       :: else
       fi;
       clear_message(source, destination);
       check_quorum(destination);
       skip
     }
  od
}

proctype Restarts(byte replica) {
end:
  do
  :: d_step { /* Intact disk. */
       restart_count < RESTARTS ->
       restart_count++;
       start_phase(replica, ROUND_ONE);
       skip
     }
  :: d_step { /* An assertion, which is accepted only if it completes the quorum. */
       replicas[replica].phase != ACTIVE && !(asserted & BIT(replica)) && MAY_ASSERT(replica) &&
           COUNT_BITS(replicas[replica].counted) == N / 2 ->
       asserted = asserted | BIT(replica);
       check_quorum(replica);
       skip
     }
  :: d_step { /* The disk as it was when the cluster was created. */
       restart_count < RESTARTS && COUNT_BITS(damaged | BIT(replica)) <= MAX_DAMAGED ->
       restart_count++;
       damaged = damaged | BIT(replica);
       replicas[replica].fences = 0;
       for (i : 0 .. N - 1) {
         replicas[replica].incarnations[i] = 0
       };
       start_phase(replica, ROUND_ONE);
       skip
     }
  od
}

init {
  byte source, destination;
  atomic {
    for (source : 0 .. N - 1) {
      for (destination : 0 .. N - 1) {
        run Link(source, destination)
      }
    };
    for (source : FIRST_RESTARTED .. N - 1) {
      run Restarts(source)
    }
  }
}

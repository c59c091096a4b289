/*
 * A change of a journal's voters, while disks are rolled back. Run it with models/check membership.
 * journal/membership.md has the rules and their reasons.
 *
 * The membership is not in the log. Each replica stores the newest one that it has seen, by term
 * and then version, and every message carries it. A change has two steps. In the joint membership,
 * a quorum is a majority of the old voters and a majority of the new ones.
 *
 * An election, a commit and a recovery each read their quorum in one step. recovery.pml shows that
 * crash vectors justify this if a recovery quorum intersects the other quorums, which is what this
 * model checks. A deposed leader keeps leading until it sees a higher term.
 *
 * A log is a set of entries: two bits for each term, of which the first starts the term. So the
 * greater number is the more up-to-date log.
 */

#ifndef N
#define N 3 /* replicas, voting or not */
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS 3 /* a set of replicas that includes replica 0 */
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1 /* in total, and one at a time */
#endif

#define ALL ((1 << N) - 1)
#define BIT(index) (1 << (index))
#define COUNT_BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define FIRST_ENTRY(term) BIT(2 * (term) - 2)

typedef Replica {
  byte term = 1;
  byte log = 1;
  byte stamp = 16; /* of the membership: 16 times its term, plus its version */
  byte oldVoters = FIRST_VOTERS;
  byte newVoters = FIRST_VOTERS;
}

Replica replicas[N];
byte leaders = 1;
byte recovering;
byte committedEntries = 1;
byte electedTerms = 2;
byte changeCount;
byte rollbackCount;
hidden byte i, matching;

#define ME replicas[self]
#define IS_MAJORITY(set, voters) (2 * COUNT_BITS((set) & (voters)) > COUNT_BITS(voters))

#if defined(MUTATION_JOINT_QUORUM_OF_NEW_VOTERS)
#define IS_QUORUM(set) IS_MAJORITY(set, ME.newVoters)
#elif defined(MUTATION_JOINT_QUORUM_OF_OLD_VOTERS)
#define IS_QUORUM(set) IS_MAJORITY(set, ME.oldVoters)
#else
#define IS_QUORUM(set) (IS_MAJORITY(set, ME.oldVoters) && IS_MAJORITY(set, ME.newVoters))
#endif

/* Whether the peers in `set` intersect every majority of `voters`. */
#define COVERS(set, voters) (!IS_MAJORITY(~(set), voters))
#ifdef MUTATION_RECOVERY_FROM_OLD_VOTERS
#define IS_RECOVERY_QUORUM(set) COVERS(set, ME.oldVoters)
#else
#define IS_RECOVERY_QUORUM(set) (COVERS(set, ME.oldVoters) && COVERS(set, ME.newVoters))
#endif

inline copyMembership(source, target) {
  replicas[target].stamp = replicas[source].stamp;
  replicas[target].oldVoters = replicas[source].oldVoters;
  replicas[target].newVoters = replicas[source].newVoters
}

/* The effect of any message. */
inline mergeSenderState(source, target) {
  if
  :: replicas[source].term > replicas[target].term ->
     replicas[target].term = replicas[source].term;
     leaders = leaders & ~BIT(target)
  :: else
  fi;
  if
  :: replicas[source].stamp > replicas[target].stamp -> copyMembership(source, target)
  :: else
  fi
}

inline findMatching(condition) {
  matching = 0;
  for (i : 0 .. N - 1) {
    matching = matching | ((condition) -> BIT(i) : 0)
  }
}

#define OWNS_MEMBERSHIP ((leaders & BIT(self)) && ME.stamp / 16 == ME.term)
#define FOLLOWS_ME (!(recovering & BIT(i)) && replicas[i].term == ME.term)
#ifdef MUTATION_CHANGE_BEFORE_MEMBERSHIP_SPREADS
#define HAS_MEMBERSHIP true
#else
#define HAS_MEMBERSHIP (replicas[i].stamp == ME.stamp)
#endif
#ifdef MUTATION_CHANGE_BEFORE_ENTRIES_SPREAD
#define HAS_ENTRIES true
#else
#define HAS_ENTRIES (replicas[i].log == ME.log)
#endif
#ifdef MUTATION_VOTE_FOR_OLDER_MEMBERSHIP
#define HAS_NO_NEWER_MEMBERSHIP true
#else
#define HAS_NO_NEWER_MEMBERSHIP (replicas[i].stamp <= ME.stamp)
#endif

proctype Link(byte self, peer) {
end:
  do
  :: d_step { mergeSenderState(self, peer); skip }
  :: d_step { /* The peer takes the leader's log. */
       (leaders & BIT(self)) && replicas[peer].term <= ME.term && !(recovering & BIT(peer)) ->
       mergeSenderState(self, peer);
       replicas[peer].log = ME.log
     }
  :: d_step { /* Add the peer, or remove it. */
       OWNS_MEMBERSHIP && ME.oldVoters == ME.newVoters && changeCount < CHANGES &&
           COUNT_BITS(ME.oldVoters ^ BIT(peer)) >= 2 ->
       findMatching(FOLLOWS_ME && HAS_MEMBERSHIP && HAS_ENTRIES);
       if
       :: IS_QUORUM(matching) ->
          changeCount++;
          ME.stamp++;
          ME.newVoters = ME.newVoters ^ BIT(peer);
#ifdef MUTATION_NO_JOINT_MEMBERSHIP
          ME.oldVoters = ME.newVoters
#endif
       :: else
       fi;
       skip
     }
  od
}

/* The steps of `self` in which the replicas of `set` take part. */
proctype Quorum(byte self, set) {
end:
  do
  :: d_step { /* An election. */
       (set & BIT(self)) && ((ME.oldVoters | ME.newVoters) & BIT(self)) && !(set & recovering) &&
           ME.term < MAX_TERM && IS_QUORUM(set) ->
       findMatching(replicas[i].term <= ME.term && replicas[i].log <= ME.log && HAS_NO_NEWER_MEMBERSHIP);
       if
       :: (set & matching) == set ->
          ME.term++;
          for (i : 0 .. N - 1) {
            if
            :: set & BIT(i) -> mergeSenderState(self, i)
            :: else
            fi
          };
          assert(!(electedTerms & BIT(ME.term)) && (ME.log & committedEntries) == committedEntries);
          electedTerms = electedTerms | BIT(ME.term);
          leaders = leaders | BIT(self);
          ME.log = ME.log | FIRST_ENTRY(ME.term)
       :: else
       fi;
       skip
     }
  :: d_step { /* A recovery. The responses' states are merged before they are counted. */
       (recovering & BIT(self)) && !(set & BIT(self)) && IS_RECOVERY_QUORUM(set) ->
       findMatching(replicas[i].stamp <= ME.stamp);
#ifdef MUTATION_RECOVERY_IGNORES_NEWER_MEMBERSHIP
       matching = ALL;
#endif
       if
       :: (set & matching) == set ->
          for (i : 0 .. N - 1) {
            if
            :: set & BIT(i) ->
               mergeSenderState(i, self);
               mergeSenderState(self, i);
               ME.log = (replicas[i].log > ME.log -> replicas[i].log : ME.log)
            :: else
            fi
          };
          recovering = 0
       :: else
       fi;
       skip
     }
  od
}

proctype Node(byte self) {
end:
  do
  :: d_step { leaders & BIT(self) -> ME.log = ME.log | 2 * FIRST_ENTRY(ME.term) }
  :: d_step { /* Before its first step, a leader gives the membership its own term. */
       leaders & BIT(self) -> ME.stamp = 16 * ME.term + ME.stamp % 16
     }
  :: d_step { /* A commit. */
       leaders & BIT(self) ->
       findMatching(FOLLOWS_ME && replicas[i].log == ME.log);
       if
       :: IS_QUORUM(matching) ->
          /* No later leader lacks these entries, and they conflict with no committed one. */
          assert(electedTerms < BIT(ME.term + 1) || (ME.log & committedEntries) == ME.log ||
                 (ME.log & committedEntries) == committedEntries);
          for (i : 0 .. N - 1) {
            assert(!(leaders & BIT(i)) || replicas[i].term <= ME.term || (replicas[i].log & ME.log) == ME.log)
          };
          committedEntries = committedEntries | ME.log
       :: else
       fi;
       skip
     }
  :: d_step { /* Leave the joint membership. */
       OWNS_MEMBERSHIP && ME.oldVoters != ME.newVoters ->
       findMatching(FOLLOWS_ME && HAS_MEMBERSHIP && HAS_ENTRIES);
       if
       :: IS_QUORUM(matching) -> ME.stamp++; ME.oldVoters = ME.newVoters
       :: else
       fi;
       skip
     }
  :: d_step { /* A restart with the disk as it was when the cluster was created. */
       !recovering && rollbackCount < ROLLBACKS ->
       rollbackCount++;
       recovering = BIT(self);
       leaders = leaders & ~BIT(self);
       ME.term = 1;
       ME.log = 1;
       ME.stamp = 16;
       ME.oldVoters = FIRST_VOTERS;
       ME.newVoters = FIRST_VOTERS
     }
  od
}

init {
  byte self, other;
  atomic {
    for (self : 0 .. N - 1) {
      run Node(self);
      for (other : 0 .. N - 1) {
        if
        :: other != self -> run Link(self, other)
        :: else
        fi
      };
      for (other : 1 .. ALL) {
        run Quorum(self, other)
      }
    }
  }
}

/*
 * The rule by which a new leader discards entries (UncommittedEntries.java, docs/fault-model.md).
 * Run it with models/check discard.
 *
 * This is Raft with one addition. A leader that steps down states its final commit index. A new
 * leader whose log ends in that term may remove the term's entries after that index, although a
 * majority may hold them. The model checks that every leader starts with every entry that was or
 * will be committed in an earlier term, and that no two commits differ.
 *
 * A log is the number of entries that it has of each term, because only one leader creates a term's
 * entries. Entries and statements stay in flight for ever, so they may arrive in any later state. An
 * acknowledgement may be counted at any later time, or never.
 * Not modelled: the loss of a disk (see recovery.pml), snapshots and pre-votes.
 */

#ifndef N
#define N 3 /* replicas: 3 or 5 */
#endif
#ifndef MAX_TERM
#define MAX_TERM 3 /* at most 4 */
#endif
#ifndef MAX_APPENDS
#define MAX_APPENDS 1 /* in total, besides the first entry of each term; at most 2 */
#endif

#define BIT(index) (1 << (index))
#define IS_MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) > N / 2)

/* Two bits for each term, with later terms in higher bits. */
#define ENTRY(term) (1 << (2 * ((term) - 1)))
#define COUNT(log, term) ((log) / ENTRY(term) & 3)
#define BEFORE(log, term) ((log) % ENTRY(term))
#define LAST_TERM(log) (((log) >= 1) + ((log) >= 4) + ((log) >= 16) + ((log) >= 64))
#define LENGTH(log) (COUNT(log, 1) + COUNT(log, 2) + COUNT(log, 3) + COUNT(log, 4))
#define IS_PREFIX(prefix, log) (prefix == 0 || \
    (BEFORE(prefix, LAST_TERM(prefix)) == BEFORE(log, LAST_TERM(prefix)) && \
     COUNT(prefix, LAST_TERM(prefix)) <= COUNT(log, LAST_TERM(prefix))))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define NO_STATEMENT 255

byte terms[N];
byte roles[N];
byte logs[N];
byte votes[N];
byte leader_logs[MAX_TERM + 1];
byte commit_indexes[MAX_TERM + 1]; /* what the leader of each term has committed */
byte final_indexes[MAX_TERM + 1] = NO_STATEMENT;
byte acknowledged[3 * (MAX_TERM + 1)]; /* by term and entry of that term: a set of replicas */
byte led_terms; /* the set of terms whose leader still leads */
byte committed;
byte append_count;
hidden byte prefix, i;

#define ACKNOWLEDGED(term, count) acknowledged[3 * (term) + (count) - 1]
#define START_LENGTH(term) LENGTH(BEFORE(leader_logs[term], term))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A leader knows what it has committed only about the entries of its own term. */
#ifdef MUTATION_DISCARD_EARLIER_TERMS
#define FINAL_INDEX(term) commit_indexes[term]
#else
#define FINAL_INDEX(term) MAX(commit_indexes[term], START_LENGTH(term))
#endif

#ifdef MUTATION_IGNORE_LATER_TERM
#define MAY_DISCARD(term) (final_indexes[term] != NO_STATEMENT && COUNT(logs[self], term) > 0)
#else
#define MAY_DISCARD(term) (final_indexes[term] != NO_STATEMENT && LAST_TERM(logs[self]) == term)
#endif

inline end_term(term) {
  led_terms = led_terms & ~BIT(term);
  commit_indexes[term] = 0;
  ACKNOWLEDGED(term, 1) = 0;
  ACKNOWLEDGED(term, 2) = 0;
  ACKNOWLEDGED(term, 3) = 0
}

inline step_down(replica) {
  if
  :: roles[replica] == LEADER ->
     final_indexes[terms[replica]] = FINAL_INDEX(terms[replica]);
     end_term(terms[replica])
  :: else
  fi;
  roles[replica] = FOLLOWER;
  votes[replica] = 0
}

inline start_term(replica) {
  roles[replica] = LEADER;
  led_terms = led_terms | BIT(terms[replica]);
  votes[replica] = 0;
  logs[replica] = logs[replica] + ENTRY(terms[replica]);
  leader_logs[terms[replica]] = logs[replica];
  assert(LAST_TERM(committed) > terms[replica] || IS_PREFIX(committed, logs[replica]))
}

proctype Replica(byte self) {
end:
  do
  :: d_step { /* Campaign. */
       terms[self] < MAX_TERM && roles[self] != LEADER ->
       terms[self]++;
       roles[self] = CANDIDATE;
       votes[self] = BIT(self)
     }
  :: d_step { /* Win and keep the log. */
       IS_MAJORITY(votes[self]) -> start_term(self)
     }
  :: d_step { /* Append. */
       roles[self] == LEADER && append_count < MAX_APPENDS ->
       append_count++;
       logs[self] = logs[self] + ENTRY(terms[self]);
       leader_logs[terms[self]] = logs[self]
     }
  :: d_step { roles[self] == LEADER -> step_down(self) }
  :: d_step { /* Restart, which forgets the commit index. */
       roles[self] == LEADER ->
#ifdef MUTATION_STATEMENT_AFTER_RESTART
       final_indexes[terms[self]] = START_LENGTH(terms[self]);
#endif
       end_term(terms[self]);
       roles[self] = FOLLOWER
     }
#ifdef MUTATION_STATEMENT_WHILE_LEADING
  :: d_step { roles[self] == LEADER -> final_indexes[terms[self]] = FINAL_INDEX(terms[self]) }
#endif
  od
}

/* Comparing two logs as numbers compares their last terms, and then their lengths. */
proctype Voter(byte self, candidate) {
end:
  do
  :: d_step {
       roles[candidate] == CANDIDATE && terms[self] < terms[candidate] ->
       step_down(self);
       terms[self] = terms[candidate];
       votes[candidate] = votes[candidate] | (logs[self] <= logs[candidate]) << self
     }
  od
}

/* What a replica does with the entries and the statement of one term. */
proctype Term(byte self, term) {
end:
  do
  :: d_step { /* Receive one more entry of the term, with all that precede it. */
       terms[self] <= term && COUNT(logs[self], term) < COUNT(leader_logs[term], term) ->
       step_down(self);
       terms[self] = term;
       logs[self] = BEFORE(leader_logs[term], term) + (COUNT(logs[self], term) + 1) * ENTRY(term)
     }
  :: d_step { /* Acknowledge. */
       terms[self] == term && (led_terms & BIT(term)) ->
       for (i : 1 .. COUNT(logs[self], term)) {
         ACKNOWLEDGED(term, i) = ACKNOWLEDGED(term, i) | BIT(self)
       };
       skip
     }
  :: d_step { /* Commit one more entry. */
       roles[self] == LEADER && terms[self] == term ->
       i = MAX(commit_indexes[term], START_LENGTH(term)) - START_LENGTH(term) + 1;
       if
       :: i <= COUNT(logs[self], term) && IS_MAJORITY(ACKNOWLEDGED(term, i)) ->
          prefix = BEFORE(logs[self], term) + i * ENTRY(term);
          commit_indexes[term] = LENGTH(prefix);
          assert(IS_PREFIX(prefix, committed) || IS_PREFIX(committed, prefix));
          committed = MAX(committed, prefix);
          for (i : term .. MAX_TERM) {
            assert(leader_logs[i] == 0 || IS_PREFIX(prefix, leader_logs[i]))
          }
       :: else
       fi;
       skip
     }
  :: d_step { /* Win and discard. */
       IS_MAJORITY(votes[self]) && MAY_DISCARD(term) ->
       do
       :: LENGTH(logs[self]) > final_indexes[term] ->
          logs[self] = logs[self] - ENTRY(LAST_TERM(logs[self]))
       :: else -> break
       od;
       start_term(self)
     }
  od
}

init {
  byte self, other;
  atomic {
    for (self : 0 .. N - 1) {
      run Replica(self);
      for (other : 0 .. N - 1) {
        run Voter(self, other)
      };
      for (other : 1 .. MAX_TERM) {
        run Term(self, other)
      }
    }
  }
}

/*
 * The acknowledgement barrier (promise P2): no battery starts a setpoint of an instruction that is
 * older than an acknowledged one. docs/delivery.md describes the protocol.
 *
 * Consensus is abstracted to one committed log, of which each replica knows a prefix. A deposed
 * leader keeps believing that it leads. Any message may be lost or delayed without limit, and any
 * process may pause, because time advances independently of every other step.
 *
 * One gateway is enough: gateways do not communicate, and the barrier's condition is a conjunction
 * over them. One setpoint in flight is enough: a violation involves one, and others only delay
 * reports. The battery remembers no index, as after a reboot. Clocks are exact; BatteryLinkTest
 * covers drift and the mapping to uptime.
 *
 * Each MUTATION_* macro removes one rule, and must make the assertion fail.
 * Run it with `models/check barrier`.
 */

#define WINDOW 2
#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif
#define NONE 255

byte time;

/* The committed log. Entry 1 is an instruction, and the gateway is registered before it. */
byte commitIndex = 1;
byte latestInstruction[MAX_INDEX + 1] = 1;
bool isRegistered[MAX_INDEX + 1] = true;
byte acknowledgedIndex;

/* Replica 0 leads first. Replica 1 may be elected, and then commits an entry of its own term. */
byte leader;
bool hasCommittedInTerm = true;
byte knownIndex[2] = 1;

/* By replica: the time left since it learned of its latest instruction, and of a deregistration. */
byte instructionTimer[2];
byte deregistrationTimer[2];

/*
 * The time left since the last round of confirmation that one replica answered: a replica that is
 * both in that round's majority and among the voters of replica 1. Its vote carries this time.
 */
byte voterTimer;
#ifdef MUTATION_ROUND_AGE_FROM_PRE_VOTE
byte preVoteTimer = NONE;
#endif

/*
 * By replica: the time left of its own grants and, by its votes, of earlier leaders' grants; and
 * whether it has learned only entries of its own term or earlier ones since its election.
 */
byte grantTimer[2];
bool isOwnTerm[2];
byte electionIndex = MAX_INDEX;

/* Messages in flight. A report is the highest index that the gateway allows to be acknowledged. */
byte requestTime = NONE;
byte grantTime = NONE;
byte grantIndex;
byte reportedIndex;

/* The gateway. */
byte appliedIndex = 1;
byte grantDeadline;

/* A setpoint that was sent: isInFlight is the truth, and isUnconfirmed is the gateway's view. */
byte setpointIndex;
byte deadline;
bool isInFlight;
bool isUnconfirmed;

#define decrement(timer) timer = (timer > 0 -> timer - 1 : 0)
#define getRemainingTime(start) (start + WINDOW > time -> start + WINDOW - time : 0)
#define isBlocking (isUnconfirmed && time < deadline)

inline learnNextEntry(replica) {
  knownIndex[replica]++;
#ifndef MUTATION_DEPOSED_LEADER_COUNTS_FROM_GRANT
  isOwnTerm[0] = isOwnTerm[0] && knownIndex[0] <= electionIndex;
#endif
  if
  :: latestInstruction[knownIndex[replica]] == knownIndex[replica] ->
#ifdef MUTATION_SHORT_TIMEOUT
    instructionTimer[replica] = WINDOW - 1
#else
    /* A leader's later grants carry this entry, so they need not expire. */
    instructionTimer[replica] = (isOwnTerm[replica] -> grantTimer[replica] : WINDOW)
#endif
#ifndef MUTATION_IGNORE_DEREGISTERED_GATEWAY
  :: isRegistered[knownIndex[replica] - 1] && !isRegistered[knownIndex[replica]] ->
    deregistrationTimer[replica] = WINDOW
#endif
  :: else
  fi
}

inline commitEntry(isInstruction) {
  commitIndex++;
  latestInstruction[commitIndex] =
    (isInstruction -> commitIndex : latestInstruction[commitIndex - 1]);
  isRegistered[commitIndex] = (isRegistered[commitIndex - 1] == isInstruction);
  learnNextEntry(leader)
}

active proctype Clock() {
end:
  do
  :: d_step {
      time < MAX_TIME;
      time++;
      decrement(instructionTimer[0]);
      decrement(instructionTimer[1]);
      decrement(deregistrationTimer[0]);
      decrement(deregistrationTimer[1]);
      decrement(voterTimer);
      decrement(grantTimer[0]);
      decrement(grantTimer[1])
    }
  od
}

active proctype Consensus() {
end:
  do
  :: d_step { hasCommittedInTerm && commitIndex < MAX_INDEX; commitEntry(true) }
  :: d_step { hasCommittedInTerm && commitIndex < MAX_INDEX; commitEntry(false) }
  :: d_step { /* The voter restarts, and forgets the time of its last round. */
      leader == 0;
#ifdef MUTATION_RESTARTED_VOTER_REPORTS_NO_ROUND
      voterTimer = 0
#else
      voterTimer = WINDOW
#endif
    }
#ifdef MUTATION_ROUND_AGE_FROM_PRE_VOTE
  :: preVoteTimer = voterTimer
#endif
  :: d_step {
      leader == 0;
      leader = 1;
      hasCommittedInTerm = false;
      electionIndex = commitIndex;
#if defined(MUTATION_ROUND_AGE_FROM_PRE_VOTE)
      grantTimer[1] = (preVoteTimer == NONE -> voterTimer : preVoteTimer);
#elif !defined(MUTATION_IGNORE_EARLIER_LEADERS_GRANTS)
      grantTimer[1] = voterTimer;
#endif
      voterTimer = 0;
      isOwnTerm[1] = true
    }
  :: d_step { !hasCommittedInTerm && knownIndex[1] == commitIndex; hasCommittedInTerm = true }
  od
}

#ifdef MUTATION_GRANT_WITHOUT_MAJORITY
#define isConfirmedLeader(replica) (replica <= leader)
#else
#define isConfirmedLeader(replica) (replica == leader)
#endif

proctype Replica(byte self) {
end:
  do
  :: d_step { knownIndex[self] < commitIndex; learnNextEntry(self) }
  :: d_step { /* Grant. */
      (requestTime != NONE && isConfirmedLeader(self)
#ifndef MUTATION_GRANT_BEFORE_FIRST_COMMIT
        && (self == 0 || hasCommittedInTerm)
#endif
#ifndef MUTATION_GRANT_WITHOUT_REGISTRATION
        && isRegistered[knownIndex[self]]
#endif
      );
      grantTime = requestTime;
      grantIndex = knownIndex[self];
#ifndef MUTATION_IGNORE_OWN_GRANTS
      /* The leader counts from the request's arrival, which is no earlier. */
      grantTimer[self] = (getRemainingTime(requestTime) > grantTimer[self]
        -> getRemainingTime(requestTime) : grantTimer[self]);
#endif
      voterTimer = (leader == 0 -> WINDOW : 0);
      requestTime = NONE
    }
  :: d_step { /* Acknowledge. */
      (latestInstruction[knownIndex[self]] > acknowledgedIndex
        && (instructionTimer[self] == 0
          || (isOwnTerm[self] && grantTimer[self] == 0)
          || reportedIndex >= latestInstruction[knownIndex[self]]
          || (!isRegistered[knownIndex[self]] && deregistrationTimer[self] == 0)));
      acknowledgedIndex = latestInstruction[knownIndex[self]]
    }
  od
}

active proctype Gateway() {
end:
  do
  :: requestTime = time
  :: d_step { appliedIndex < commitIndex; appliedIndex++ }
  :: d_step { /* Accept a grant. */
      grantTime != NONE;
#ifndef MUTATION_SEND_BEFORE_APPLYING_GRANT
      appliedIndex = (grantIndex > appliedIndex -> grantIndex : appliedIndex);
#endif
#ifdef MUTATION_DEADLINE_FROM_RECEIPT
      grantDeadline = time + WINDOW;
#else
      grantDeadline = grantTime + WINDOW;
#endif
      grantTime = NONE;
      grantIndex = 0
    }
  :: d_step { /* Report. A replica may act on it at any later time. */
#ifdef MUTATION_REPORT_IGNORES_IN_FLIGHT
      reportedIndex = appliedIndex
#else
      reportedIndex = (isBlocking -> setpointIndex : appliedIndex)
#endif
    }
  od
}

active proctype Setpoint() {
end:
  do
  :: d_step { /* The gateway sends its current setpoint. */
      !isInFlight && !isBlocking && time < grantDeadline;
      setpointIndex = latestInstruction[appliedIndex];
      deadline = grantDeadline;
      isInFlight = true;
      isUnconfirmed = true
    }
  :: d_step { /* The battery receives it, and starts it unless it has expired. */
      isInFlight;
      assert(time >= deadline || setpointIndex >= acknowledgedIndex);
      isInFlight = false
    }
  :: d_step { /* The confirmation arrives. */
      !isInFlight && isUnconfirmed;
      isUnconfirmed = false;
      setpointIndex = 0;
      deadline = 0
    }
#ifdef MUTATION_CLOSE_CONFIRMS
  :: isUnconfirmed = false
#endif
  od
}

init {
  atomic {
    isOwnTerm[0] = true;
    run Replica(0);
    run Replica(1)
  }
}

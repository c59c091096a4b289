/*
 * Quiet regions, which let the leader acknowledge without a new report. They must keep promise P2.
 * docs/delivery.md describes the protocol. barrier.pml covers deadlines and the timeout, which are
 * omitted here: a setpoint never expires, and the gateway may always send in an active region.
 *
 * Replica 0 leads term 0, and keeps acting as the leader after replica 1 is elected. Any report may
 * reach any replica at any later time, or never. An entry either replaces the setpoints of the
 * battery's region or does not concern it.
 *
 * Each MUTATION_* macro removes one rule, and must make an assertion fail.
 * Run it with `models/check quiet`.
 */

#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif
#define MAX_SEQUENCE 2

mtype = { QUIET, AWAITING_GRANT, ACTIVE };
typedef Report { byte term; byte appliedIndex; bool isActive = true; bool isPassive };

/* The latest setpoints at each committed index. Entry 1 is an instruction for the region. */
byte latestIndexes[MAX_INDEX + 1] = 1;
byte commitIndex = 1;
byte leaderTerm;
/* The last entry that replica 0 committed as the leader. */
byte firstTermIndex = 1;
byte acknowledgedIndex;

/* By sequence number, and the one that each replica holds. */
Report reports[MAX_SEQUENCE + 1];
byte heldSequences[2];

/* The gateway. */
mtype phase = ACTIVE;
byte appliedIndex = 1;
byte grantTerm;
byte sequence;

/* A passive gateway needs a grant for new setpoints too, and so does one that awaits this entry. */
bool isPassive;
byte passiveEndIndex;

/* The answer to the request that made the region active again. pendingIndex is 0 without one. */
byte pendingIndex;
byte pendingTerm;

/* The setpoint that is sent and not yet confirmed, or 0. */
byte inFlightIndex;

inline createReport() {
  sequence++;
  reports[sequence].term = grantTerm;
  reports[sequence].appliedIndex = appliedIndex;
  reports[sequence].isPassive = isPassive;
  reports[sequence].isActive = phase != QUIET
}

active proctype Replicas() {
  byte index;
  byte replica;
end:
  do
  :: atomic { /* Commit. */
      commitIndex < MAX_INDEX;
      commitIndex++;
      if
      :: latestIndexes[commitIndex] = commitIndex
      :: latestIndexes[commitIndex] = latestIndexes[commitIndex - 1]
      fi;
      firstTermIndex = (leaderTerm == 0 -> commitIndex : firstTermIndex)
    }
  :: d_step { leaderTerm == 0; leaderTerm = 1 }
  :: atomic { /* Receive a report. */
      select(index : 1 .. MAX_SEQUENCE);
      select(replica : 0 .. 1);
      if
      :: (index <= sequence
#ifndef MUTATION_OLDER_REPORT_REPLACES
          && index > heldSequences[replica]
#endif
        ) -> heldSequences[replica] = index
      :: else
      fi;
      index = 0;
      replica = 0
    }
  :: atomic { /* Acknowledge. */
      select(index : 2 .. MAX_INDEX);
      select(replica : 0 .. 1);
      if
      :: (index <= commitIndex && index > acknowledgedIndex && latestIndexes[index] == index
          && replica <= leaderTerm && !reports[heldSequences[replica]].isActive
#ifndef MUTATION_FOLLOWER_USES_REPORT
          && (replica == 1 || index <= firstTermIndex)
#endif
#ifndef MUTATION_REPORT_OF_ANY_TERM
          && reports[heldSequences[replica]].term == replica
#endif
#ifndef MUTATION_IGNORE_UNAPPLIED_SETPOINTS
          && (reports[heldSequences[replica]].isPassive
            || reports[heldSequences[replica]].appliedIndex >= latestIndexes[index - 1])
#endif
        ) -> acknowledgedIndex = index
      :: else
      fi;
      index = 0;
      replica = 0
    }
  od
}

active proctype Gateway() {
end:
  do
  :: d_step { /* Apply an entry. New setpoints need no request. */
      appliedIndex < commitIndex;
      appliedIndex++;
      if
      :: (latestIndexes[appliedIndex] == appliedIndex
#ifndef MUTATION_PASSIVE_GATEWAY_ACTIVATES
          && !isPassive
#endif
#ifndef MUTATION_PASSIVE_ENDS_WITHOUT_GRANT
          && appliedIndex > passiveEndIndex
#endif
        ) -> phase = ACTIVE
      :: else
      fi;
      pendingIndex = (phase == ACTIVE -> 0 : pendingIndex)
    }
  :: d_step { !isPassive; isPassive = true }
  :: d_step { /* Request a grant, as below, with a report that is no longer passive. */
      isPassive && sequence < MAX_SEQUENCE;
      isPassive = false;
      createReport();
      heldSequences[leaderTerm] = sequence;
      passiveEndIndex = commitIndex
    }
  :: d_step { grantTerm < leaderTerm; grantTerm = leaderTerm }
  :: d_step { sequence < MAX_SEQUENCE; createReport() }
  :: d_step {
#ifndef MUTATION_QUIET_WITH_SETPOINT_IN_FLIGHT
      inFlightIndex == 0 &&
#endif
      phase == ACTIVE;
      phase = QUIET
    }
  :: d_step { /* Request a grant. Only the present leader can confirm it, after taking its report. */
      phase == QUIET && sequence < MAX_SEQUENCE;
      phase = AWAITING_GRANT;
      createReport();
#ifndef MUTATION_GRANT_OF_EARLIER_REQUEST
      heldSequences[leaderTerm] = sequence;
#endif
      pendingIndex = commitIndex;
      pendingTerm = leaderTerm
    }
  :: d_step { /* Take that grant. */
#ifndef MUTATION_GRANT_BEFORE_ITS_ENTRIES
      appliedIndex >= pendingIndex &&
#endif
      phase == AWAITING_GRANT;
      phase = ACTIVE;
      grantTerm = (pendingTerm > grantTerm -> pendingTerm : grantTerm);
      pendingIndex = 0;
      pendingTerm = 0
    }
  :: d_step { inFlightIndex == 0 && phase == ACTIVE; inFlightIndex = latestIndexes[appliedIndex] }
  :: d_step { /* The battery starts the setpoint and confirms it. */
      inFlightIndex != 0;
      assert(inFlightIndex >= acknowledgedIndex);
      inFlightIndex = 0
    }
  od
}

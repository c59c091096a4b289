/*
 * Continuations (promise P2): the barrier does not wait for one, so it must permit nothing that a
 * renewal does not. docs/delivery.md describes the protocol, and barrier.pml covers the deadlines
 * of setpoints, which may start at any time within their lease here.
 *
 * Every entry is an instruction that gives one battery a constant power and an end. Two gateways
 * hold that battery. Each has one command in flight, which may be lost or delayed without limit,
 * and each assumes that its continuation was honoured. A refusal may be lost. A deposed leader
 * keeps believing that it leads.
 *
 * Each MUTATION_* macro removes one rule, and must make an assertion fail.
 * Run it with `models/check continuation`.
 */

#define HOLD 2
#ifndef MAX_TIME
#define MAX_TIME 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif
#define EARLY_END HOLD
#define LATE_END 9
#define SETPOINT 1
#define RENEWAL 2
#define CONTINUATION 3

byte time;

/* The committed log. A deposed leader knows it up to deposedIndex. */
byte commitIndex = 1;
byte deposedIndex;
bit power[MAX_INDEX + 1];
byte endTime[MAX_INDEX + 1] = LATE_END;
byte commitTime[MAX_INDEX + 2];

/* The battery. */
byte heldIndex;
bit heldPower;
byte stopTime;

#define min(a, b) ((a) < (b) -> (a) : (b))
#define isActive (time < stopTime)

active proctype Clock() {
end:
  do
  :: d_step {
      time < MAX_TIME;
      time++;
      /* No lease outlasts the commit of a newer entry by more than HOLD. */
      assert(!isActive || heldIndex == commitIndex || time < commitTime[heldIndex + 1] + HOLD)
    }
  od
}

proctype Consensus() {
end:
  do
  :: atomic {
      commitIndex < MAX_INDEX;
      commitIndex++;
      commitTime[commitIndex] = time;
      if :: power[commitIndex] = 1 :: skip fi;
      if :: endTime[commitIndex] = EARLY_END :: skip fi
    }
#ifdef MUTATION_GRANT_FROM_DEPOSED_LEADER
  :: d_step { deposedIndex == 0; deposedIndex = commitIndex }
#endif
  od
}

proctype Gateway() {
  byte appliedIndex = 1;
  byte grantTime;
  byte followedIndex; /* The setpoint that this gateway believes the battery to follow. */
  byte kind, namedIndex, nextIndex, holdUntil; /* The command in flight. */

end:
  do
  /* A grant that a majority confirmed covers every committed entry, whichever replica leads. */
  :: d_step { appliedIndex = commitIndex; grantTime = time }
  :: d_step { deposedIndex >= appliedIndex; appliedIndex = deposedIndex; grantTime = time }
  :: d_step { appliedIndex < commitIndex; appliedIndex++ }
  :: d_step { kind == 0; kind = SETPOINT; nextIndex = appliedIndex; holdUntil = grantTime + HOLD }
  :: d_step {
      kind == 0 && followedIndex == appliedIndex;
      kind = RENEWAL;
      namedIndex = followedIndex;
      holdUntil = grantTime + HOLD
    }
  :: d_step {
      (kind == 0 && followedIndex != 0 && followedIndex < appliedIndex
#ifndef MUTATION_ANY_POWER
        && power[followedIndex] == power[appliedIndex]
#endif
#ifndef MUTATION_ANY_END
        && endTime[followedIndex] >= grantTime + HOLD
#endif
        && endTime[appliedIndex] >= grantTime + HOLD);
      kind = CONTINUATION;
      namedIndex = followedIndex;
      nextIndex = appliedIndex;
      followedIndex = appliedIndex;
#ifdef MUTATION_LEASE_FROM_SENDING
      holdUntil = min(time + HOLD, endTime[namedIndex])
#else
      holdUntil = grantTime + HOLD
#endif
    }
  :: atomic {
      kind != 0;
      if
      :: kind == SETPOINT && nextIndex >= heldIndex && time < min(holdUntil, endTime[nextIndex]) ->
        heldIndex = nextIndex;
        heldPower = power[nextIndex];
        stopTime = min(holdUntil, endTime[nextIndex]);
        if :: followedIndex = nextIndex :: followedIndex = 0 /* The confirmation is lost. */ fi
      :: kind == RENEWAL && isActive && namedIndex == heldIndex ->
        stopTime = min(holdUntil, endTime[heldIndex])
      :: (kind == CONTINUATION && nextIndex > heldIndex
#ifndef MUTATION_RESUMES
          && isActive
#endif
#ifndef MUTATION_IGNORES_NAMED_INDEX
          && namedIndex == heldIndex
#endif
        ) ->
        assert(isActive); /* It starts and resumes nothing. */
        assert(heldPower == power[nextIndex]); /* The journal holds the power under the entry. */
        stopTime = min(holdUntil, endTime[nextIndex]);
        assert(stopTime <= endTime[heldIndex]); /* A renewal would have allowed as long. */
        heldIndex = nextIndex
      :: skip /* The command is lost or refused. */
      fi;
      kind = 0; namedIndex = 0; nextIndex = 0; holdUntil = 0
    }
  od
}

init {
  atomic {
    if :: endTime[1] = EARLY_END :: skip fi;
    run Consensus();
    run Gateway();
    run Gateway()
  }
}

/*
 * Announcements, which let a gateway report on an instruction before it commits. They must keep promise P2.
 * docs/delivery.md describes the protocol. barrier.pml covers grants, deadlines and the timeout,
 * which are omitted here: a setpoint never expires, and the gateway may always send.
 *
 * The leader of term 0 keeps appending and sending announcements after it is deposed. Any announcement that a
 * leader could have sent may arrive at any later time, or never. A report may be used at any later
 * time. An entry either supersedes the setpoints of the battery's region or does not concern it.
 *
 * Each MUTATION_* macro removes one rule, and must make an assertion fail.
 * Run it with `models/check announcement`.
 */

#ifndef MAX_INDEX
#define MAX_INDEX 4
#endif

typedef Log { bool supersedes[MAX_INDEX + 1]; byte lastIndex = 1 };

/* By term. Entry 1 is a committed instruction for the region. */
Log logs[2];
byte commitIndex = 1;
byte leaderTerm;
byte termStartIndex = MAX_INDEX + 1;
byte acknowledgedIndex;

#define getTerm(index) (index >= termStartIndex -> 1 : 0)

/* The gateway. */
byte appliedIndex = 1;
byte currentIndex = 1;
byte announcementTerm;
byte announcementIndex;
byte announcedIndex;
byte pausedUntilIndex;

/* Its report. oldestIndex is 0 if the region is not listed. */
byte reportedIndex;
byte reportedAnnouncementTerm;
byte reportedAnnouncementIndex;
byte oldestIndex;

/* The setpoint that is sent and not yet confirmed, or 0. */
byte inFlightIndex;

active proctype Replicas() {
  byte index;
end:
  do
  :: atomic { /* Append. */
      if
      :: logs[0].lastIndex < MAX_INDEX -> index = 0
      :: leaderTerm == 1 && logs[1].lastIndex < MAX_INDEX -> index = 1
      fi;
      logs[index].lastIndex++;
      if
      :: logs[index].supersedes[logs[index].lastIndex] = true
      :: skip
      fi;
      index = 0
    }
  :: atomic { /* Elect a leader that has at least the committed entries. */
      leaderTerm == 0 && commitIndex < MAX_INDEX;
      index = 2;
      do
      :: index <= logs[0].lastIndex && index < MAX_INDEX ->
        logs[1].supersedes[index] = logs[0].supersedes[index];
        index++
      :: index > commitIndex -> break
      od;
      leaderTerm = 1;
      termStartIndex = index;
      logs[1].lastIndex = index;
      index = 0
    }
  :: d_step { commitIndex < logs[leaderTerm].lastIndex; commitIndex++ }
  :: atomic { /* Acknowledge. A replica may have applied no more than that entry. */
      select(index : 2 .. MAX_INDEX);
      if
      :: (index <= commitIndex && index > acknowledgedIndex && logs[leaderTerm].supersedes[index]
          && (oldestIndex == 0 || oldestIndex >= index)
          && (reportedIndex >= index
            || (reportedAnnouncementIndex >= index
#ifndef MUTATION_REPORT_OF_ANY_TERM
              && reportedAnnouncementTerm == getTerm(index)
#endif
        ))) -> acknowledgedIndex = index
      :: else
      fi;
      index = 0
    }
  od
}

active proctype Gateway() {
  byte index;
end:
  do
  :: atomic { /* Take the announcement of one entry. */
      select(index : 2 .. MAX_INDEX);
      if
      :: (index <= logs[announcementTerm].lastIndex && index > appliedIndex && index > announcementIndex
#ifndef MUTATION_IGNORE_MISSING_ANNOUNCEMENT
          && (index == appliedIndex + 1 || index == announcementIndex + 1)
#endif
        ) ->
        announcementIndex = index;
        announcedIndex = (logs[announcementTerm].supersedes[index] -> index : announcedIndex);
        if
        :: announcedIndex == index -> pausedUntilIndex = index
        :: skip
        fi
      :: else
      fi;
      index = 0
    }
  :: d_step { /* Apply an entry. */
      appliedIndex < commitIndex;
      appliedIndex++;
      currentIndex = (logs[leaderTerm].supersedes[appliedIndex] -> appliedIndex : currentIndex);
      announcedIndex = (announcedIndex > appliedIndex -> announcedIndex : 0);
      pausedUntilIndex = (pausedUntilIndex > appliedIndex -> pausedUntilIndex : 0)
    }
  :: d_step { /* Take a grant of the new term. */
#ifdef MUTATION_RESUME_AT_ELECTION
      announcementTerm < leaderTerm;
#else
      announcementTerm < getTerm(appliedIndex);
#endif
      announcementTerm = 1;
      announcementIndex = 0;
      announcedIndex = 0;
      pausedUntilIndex = 0
    }
  :: d_step { /* Report. */
      reportedIndex = appliedIndex;
      reportedAnnouncementTerm = announcementTerm;
      reportedAnnouncementIndex = announcementIndex;
      if
      :: (inFlightIndex != 0
          && (inFlightIndex != currentIndex
#ifndef MUTATION_OMIT_CURRENT_SETPOINT
            || announcedIndex != 0
#endif
        )) -> oldestIndex = inFlightIndex
      :: else ->
        if
#ifndef MUTATION_OMIT_UNPAUSED_REGION
        :: announcedIndex > pausedUntilIndex ->
          oldestIndex = (pausedUntilIndex != 0 -> pausedUntilIndex : appliedIndex)
#endif
        :: else -> oldestIndex = 0
        fi
      fi
    }
  :: d_step { inFlightIndex == 0 && pausedUntilIndex == 0; inFlightIndex = currentIndex }
  :: d_step { /* The battery starts the setpoint and confirms it. */
      inFlightIndex != 0;
      assert(inFlightIndex >= acknowledgedIndex);
      inFlightIndex = 0
    }
  od
}

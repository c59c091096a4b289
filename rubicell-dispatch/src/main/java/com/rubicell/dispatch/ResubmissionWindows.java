package com.rubicell.dispatch;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A request whose {@code after} is decided may follow a resubmission that has not arrived, and so
 * that one's predecessor. It opens a window for the resubmission. An instruction that could be the
 * predecessor waits until the window closes: one of the same caller, issue time and region that
 * does not follow the request.
 */
final class ResubmissionWindows {
  private static final long WINDOW_NANOS = Submit.DEFAULT_AFTER_TIMEOUT_MILLIS * 1_000_000L;

  /** Stands for the whole fleet in a set of region ids. */
  private static final String ALL_REGIONS = "*";

  private record Key(String caller, long issuedAtMillis) {}

  /** A request that opened a window, and its successors so far. */
  private record Chain(long windowNumber, Set<String> regionIds) {}

  private final LeaderLog log;
  private final Consumer<String> closeListener;
  private final Map<Key, LinkedHashMap<String, Chain>> chainsByLastIdByKey = new LinkedHashMap<>();

  /** Each copy of a request waits for the same window, or 0 for none. */
  private final Map<String, Long> awaitedNumberById = new LinkedHashMap<>();

  private long openedCount;
  private long closedCount;

  /** {@code closeListener} receives the id of each window that closes. */
  ResubmissionWindows(LeaderLog log, Consumer<String> closeListener) {
    this.log = log;
    this.closeListener = closeListener;
  }

  /**
   * Records an undecided submission, and returns the id of the window that it must wait for. That
   * is never an instruction's id.
   */
  Optional<String> addSubmission(Submit submission, boolean namesDecidedId) {
    String id = submission.instruction().instructionId();
    var key = new Key(submission.caller(), submission.instruction().issuedAtMillis());
    if (!awaitedNumberById.containsKey(id)
        && (namesDecidedId || chainsByLastIdByKey.containsKey(key))) {
      awaitedNumberById.put(id, extendChain(key, submission, namesDecidedId));
      log.schedule(WINDOW_NANOS, () -> removeRequest(key, id));
    }
    return findAwaitedWindow(id, closedCount);
  }

  long getOpenedCount() {
    return openedCount;
  }

  /**
   * As {@link #addSubmission}, for a submission that has been held since {@link #getOpenedCount}
   * was {@code arrivalCount}. It waits only for a window that has opened meanwhile.
   */
  Optional<String> findLaterWindow(Submit submission, long arrivalCount) {
    String id = submission.instruction().instructionId();
    var key = new Key(submission.caller(), submission.instruction().issuedAtMillis());
    if (openedCount == arrivalCount || !chainsByLastIdByKey.containsKey(key)) {
      return Optional.empty();
    }
    long number = extendChain(key, submission, /* namesDecidedId= */ false);
    if (number > arrivalCount) {
      awaitedNumberById.put(id, number);
    }
    log.schedule(WINDOW_NANOS, () -> removeRequest(key, id));
    return findAwaitedWindow(id, Math.max(closedCount, arrivalCount));
  }

  private Optional<String> findAwaitedWindow(String id, long ignoredCount) {
    return Optional.ofNullable(awaitedNumberById.get(id))
        .filter(number -> number > ignoredCount)
        .map(ResubmissionWindows::formatWindowId);
  }

  /** Returns the latest window of another chain in one of the submission's regions, or 0. */
  private long extendChain(Key key, Submit submission, boolean namesDecidedId) {
    LinkedHashMap<String, Chain> chains =
        chainsByLastIdByKey.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    Set<String> ownRegionIds = collectRegionIds(submission);
    Set<String> regionIds = new TreeSet<>(ownRegionIds);
    long windowNumber = namesDecidedId ? openWindow() : 0;
    Set<String> chainIds = submission.collectPredecessorIds();
    chainIds.add(submission.instruction().instructionId());
    for (String chainId : chainIds) {
      Chain chain = chains.remove(chainId);
      if (chain != null && chain.windowNumber() > closedCount) {
        windowNumber = Math.max(windowNumber, chain.windowNumber());
        regionIds.addAll(chain.regionIds());
      }
    }
    long awaitedNumber = 0;
    for (Chain chain : chains.sequencedValues().reversed()) {
      if (chain.windowNumber() > awaitedNumber
          && haveCommonRegion(chain.regionIds(), ownRegionIds)) {
        awaitedNumber = chain.windowNumber();
      }
    }
    if (windowNumber > 0) {
      chains.put(submission.instruction().instructionId(), new Chain(windowNumber, regionIds));
    }
    return awaitedNumber;
  }

  private long openWindow() {
    log.schedule(WINDOW_NANOS, () -> closeListener.accept(formatWindowId(++closedCount)));
    return ++openedCount;
  }

  private void removeRequest(Key key, String id) {
    awaitedNumberById.remove(id);
    chainsByLastIdByKey.computeIfPresent(
        key,
        (_, chains) -> {
          chains.remove(id);
          return chains.isEmpty() ? null : chains;
        });
  }

  private static Set<String> collectRegionIds(Submit submission) {
    if (!(submission.instruction() instanceof InstructionRequest request)) {
      return Set.of();
    }
    return request.regionIds().isEmpty() ? Set.of(ALL_REGIONS) : new TreeSet<>(request.regionIds());
  }

  private static boolean haveCommonRegion(Set<String> first, Set<String> second) {
    return !first.isEmpty()
        && !second.isEmpty()
        && (first.contains(ALL_REGIONS)
            || second.contains(ALL_REGIONS)
            || !Collections.disjoint(first, second));
  }

  private static String formatWindowId(long number) {
    return "#" + number;
  }
}

package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.Overtake;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Decides whether an instruction arrives after a later one. Instructions compare by issue time, and
 * those of one time and client by sequence.
 */
public final class IssueOrder {
  /** The most clients whose sequences a region holds for one issue time. */
  static final int MAX_CLIENT_COUNT = 256;

  private final LongArrayList latestIssueMillisByRegion;

  /** The highest accepted sequences for each region's latest issue time. */
  private final Map<Integer, Map<Client, Long>> sequencesByRegion = new TreeMap<>();

  /** The ceases of each region's latest issue time that passed a request, and have a sequence. */
  private final Map<Integer, PassingCease> passingCeaseByRegion = new TreeMap<>();

  private final PassedRequests passedRequests;

  private record Client(String caller, String clientId) {}

  record RegionSequence(int regionIndex, String caller, ClientSequence sequence) {}

  record PassingCease(String instructionId, RegionSequence sequence) {
    boolean precedes(Submit submission) {
      return submission.caller().equals(sequence.caller())
          && submission
              .clientSequence()
              .filter(other -> other.clientId().equals(sequence.sequence().clientId()))
              .filter(other -> other.sequence() > sequence.sequence().sequence())
              .isPresent();
    }
  }

  record Snapshot(
      long[] latestIssueMillisByRegion,
      List<Overtake> overtakes,
      @Since(6) List<RegionSequence> sequences,
      @Since(7) List<PassingCease> passingCeases) {
    static final Snapshot EMPTY = new Snapshot(new long[0], List.of(), List.of(), List.of());
  }

  IssueOrder(Snapshot snapshot) {
    latestIssueMillisByRegion = new LongArrayList(snapshot.latestIssueMillisByRegion());
    passedRequests = new PassedRequests(snapshot.overtakes());
    snapshot.sequences().forEach(this::recordSequence);
    snapshot.passingCeases().forEach(this::addPassingCease);
  }

  Snapshot captureSnapshot() {
    List<RegionSequence> sequences = new ArrayList<>();
    sequencesByRegion.forEach(
        (regionIndex, sequenceByClient) ->
            sequenceByClient.forEach(
                (client, sequence) ->
                    sequences.add(
                        new RegionSequence(
                            regionIndex,
                            client.caller(),
                            new ClientSequence(client.clientId(), sequence)))));
    return new Snapshot(
        latestIssueMillisByRegion.toLongArray(),
        passedRequests.listOvertakes(),
        sequences,
        List.copyOf(passingCeaseByRegion.values()));
  }

  void recordAcceptance(int regionIndex, long issuedAtMillis) {
    latestIssueMillisByRegion.size(Math.max(latestIssueMillisByRegion.size(), regionIndex + 1));
    if (latestIssueMillisByRegion.set(regionIndex, issuedAtMillis) != issuedAtMillis) {
      sequencesByRegion.remove(regionIndex);
      passingCeaseByRegion.remove(regionIndex);
    }
  }

  /**
   * Records the sequence of the region's last acceptance. That of a cease may not fit, but then
   * {@link #findViolation} refuses all instructions of its client and issue time.
   */
  void recordSequence(RegionSequence accepted) {
    Map<Client, Long> sequences =
        sequencesByRegion.computeIfAbsent(accepted.regionIndex(), _ -> new LinkedHashMap<>());
    var client = new Client(accepted.caller(), accepted.sequence().clientId());
    if (sequences.size() < MAX_CLIENT_COUNT || sequences.containsKey(client)) {
      sequences.put(client, accepted.sequence().sequence());
    }
  }

  /** Records the sequence of the region's last acceptance, if that cease has passed a request. */
  void recordPassingCease(String instructionId, RegionSequence accepted) {
    int regionIndex = accepted.regionIndex();
    if (passedRequests
        .findCeaseId(regionIndex, latestIssueMillisByRegion.getLong(regionIndex))
        .filter(instructionId::equals)
        .isPresent()) {
      addPassingCease(new PassingCease(instructionId, accepted));
    }
  }

  private void addPassingCease(PassingCease cease) {
    passingCeaseByRegion.put(cease.sequence().regionIndex(), cease);
  }

  public PassedRequests getPassedRequests() {
    return passedRequests;
  }

  /**
   * Returns what the region has accepted that makes the submission out of order, if anything.
   *
   * @param isOrdering whether a later issue time of the region makes the submission out of order
   */
  public Optional<String> findViolation(
      Submit submission, int regionIndex, LongPredicate isOrdering) {
    long issuedAtMillis = submission.instruction().issuedAtMillis();
    long latestMillis =
        regionIndex < latestIssueMillisByRegion.size()
            ? latestIssueMillisByRegion.getLong(regionIndex)
            : 0;
    if (issuedAtMillis != latestMillis) {
      return issuedAtMillis < latestMillis && isOrdering.test(latestMillis)
          ? Optional.of("an instruction issued later, at " + Instant.ofEpochMilli(latestMillis))
          : Optional.empty();
    }
    return submission
        .clientSequence()
        .flatMap(sequence -> compareSequence(submission, sequence, regionIndex))
        .or(
            () ->
                passedRequests
                    .findPassingCeaseId(submission, regionIndex)
                    .filter(ceaseId -> !followsBySequence(submission, regionIndex, ceaseId))
                    .map(
                        ceaseId ->
                            "the cease '"
                                + ceaseId
                                + "' of the same issued_at, which passed this request or one that may follow it"));
  }

  private boolean followsBySequence(Submit submission, int regionIndex, String ceaseId) {
    PassingCease cease = passingCeaseByRegion.get(regionIndex);
    return cease != null && cease.instructionId().equals(ceaseId) && cease.precedes(submission);
  }

  private Optional<String> compareSequence(
      Submit submission, ClientSequence sequence, int regionIndex) {
    Map<Client, Long> sequences = sequencesByRegion.getOrDefault(regionIndex, Map.of());
    Long highest = sequences.get(new Client(submission.caller(), sequence.clientId()));
    if (highest == null) {
      return sequences.size() >= MAX_CLIENT_COUNT && !submission.isCease()
          ? Optional.of("the limit of " + MAX_CLIENT_COUNT + " client_ids with the same issued_at")
          : Optional.empty();
    }
    return sequence.sequence() < highest
        ? Optional.of("sequence " + highest + " of this client_id with the same issued_at")
        : Optional.empty();
  }
}

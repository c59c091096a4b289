package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.PackedBitmap;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Merges the gateways' delivery results into the bitmaps that the leader journals. */
final class DeliveryCollector {
  /** The time from a change to an open delivery to its provisional record. Most close sooner. */
  private static final int PROVISIONAL_DELAY_MILLIS = 950;

  /**
   * A delivery closes this long after it finished even if a registered gateway has not reported.
   */
  private static final long CLOSE_TIMEOUT_MILLIS = 30_000;

  /** An entry ends after this many bytes, which bounds the time to append and to apply it. */
  static final int MAX_ENTRY_BYTES = 256 << 10;

  private static final long NOT_DUE = Long.MAX_VALUE;

  /**
   * The setpoints that deregistered {@code gateways} may have sent. They count as unconfirmed until
   * all of those have registered again, and so will report the true outcomes.
   */
  private record Assumption(Set<GatewayKey> gateways, BitSet offsets) {}

  /** Takes no memory while it is empty, as most bitmaps of unconfirmed setpoints stay. */
  private static final class OffsetBitmap {
    private final int wordCount;
    private long[] words;

    OffsetBitmap(byte[] journaledBitmap, int offsetCount) {
      wordCount = Math.ceilDiv(offsetCount, Long.SIZE);
      words = BitSet.valueOf(journaledBitmap).toLongArray();
    }

    void addOffsets(byte[] packedBitmap) {
      if (packedBitmap.length > 0) {
        words = words.length == wordCount ? words : Arrays.copyOf(words, wordCount);
        PackedBitmap.addToBitmap(packedBitmap, words);
      }
    }

    BitSet toBitSet() {
      return BitSet.valueOf(words);
    }
  }

  /** The outcomes of one delivery that earlier leaders journaled or gateways have reported. */
  private static final class Outcomes {
    private final long setpointIndex;
    private final OffsetBitmap applied;
    private final OffsetBitmap unconfirmed;
    private final OffsetBitmap idle;
    private final OffsetBitmap continued;
    private final List<Assumption> assumptions = new ArrayList<>();
    private OpenDelivery delivery;
    private long dueMillis = NOT_DUE;

    private Outcomes(OpenDelivery delivery) {
      this.delivery = delivery;
      setpointIndex = delivery.key().setpointIndex();
      applied = new OffsetBitmap(delivery.applied(), delivery.batteryCount());
      unconfirmed = new OffsetBitmap(delivery.unconfirmed(), delivery.batteryCount());
      idle = new OffsetBitmap(delivery.idle(), delivery.batteryCount());
      continued = new OffsetBitmap(delivery.continued(), delivery.batteryCount());
    }
  }

  private static final class Region {
    /** By ascending index. */
    private final List<Outcomes> openDeliveries = new ArrayList<>();

    private long latestIndex;
  }

  private final List<Region> regions = new ArrayList<>();

  /** The journal time of the last {@link #createEntries}, or 0 before the first. */
  private long timeMillis;

  /** Adds a new delivery, or updates one that is still open here. */
  void updateDelivery(OpenDelivery delivery) {
    while (regions.size() <= delivery.key().regionIndex()) {
      regions.add(new Region());
    }
    Region region = regions.get(delivery.key().regionIndex());
    Outcomes outcomes = findOutcomes(delivery.key());
    if (outcomes != null) {
      outcomes.delivery = delivery;
    } else if (delivery.key().setpointIndex() > region.latestIndex) {
      region.latestIndex = delivery.key().setpointIndex();
      region.openDeliveries.add(new Outcomes(delivery));
    }
  }

  void addResult(GatewayReport.Result result) {
    Outcomes outcomes = findOutcomes(result.key());
    if (outcomes != null) {
      outcomes.applied.addOffsets(result.appliedOffsets());
      outcomes.unconfirmed.addOffsets(result.unconfirmedOffsets());
      outcomes.idle.addOffsets(result.idleOffsets());
      outcomes.continued.addOffsets(result.continuedOffsets());
      scheduleRecord(outcomes);
    }
  }

  void withdrawAssumptions(GatewayKey key) {
    for (Region region : regions) {
      for (Outcomes outcomes : region.openDeliveries) {
        outcomes.assumptions.forEach(assumption -> assumption.gateways().remove(key));
        if (outcomes.assumptions.removeIf(assumption -> assumption.gateways().isEmpty())) {
          scheduleRecord(outcomes);
        }
      }
    }
  }

  /**
   * Returns the records that are due. Every setpoint that {@code silentGateways} may have sent
   * without reporting it becomes unconfirmed. All that they did report is then due too, because a
   * later leader will not wait for them to repeat it.
   */
  List<SparseDeliveryEntry> createEntries(
      List<ReportedGateway> activeGateways,
      List<ReportedGateway> silentGateways,
      List<BitSet> reachableOffsets,
      long journalTimeMillis) {
    timeMillis = journalTimeMillis;
    if (!silentGateways.isEmpty()) {
      abandonGateways(silentGateways);
    }
    var recipients = new PossibleRecipients(activeGateways);
    List<SparseDeliveryEntry.Region> records = new ArrayList<>();
    for (Region region : regions) {
      for (var iterator = region.openDeliveries.iterator(); iterator.hasNext(); ) {
        Outcomes outcomes = iterator.next();
        OpenDelivery delivery = outcomes.delivery;
        long finishedMillis = journalTimeMillis - delivery.finishMillis();
        boolean isFinal = finishedMillis >= 0 && hasFinalResults(activeGateways, delivery.key());
        if (isFinal || finishedMillis >= CLOSE_TIMEOUT_MILLIS) {
          records.add(
              createRecord(
                  outcomes,
                  isFinal ? new BitSet() : recipients.findOffsets(delivery),
                  delivery.isSuperseded()
                      ? reachableOffsets.get(delivery.key().regionIndex())
                      : new BitSet(),
                  /* isClosed= */ true));
          iterator.remove();
        } else if (outcomes.dueMillis <= journalTimeMillis) {
          records.add(createRecord(outcomes, new BitSet(), new BitSet(), /* isClosed= */ false));
        }
      }
    }
    return groupRecords(records);
  }

  private void abandonGateways(List<ReportedGateway> silentGateways) {
    var recipients = new PossibleRecipients(silentGateways);
    var keys = new TreeSet<GatewayKey>();
    silentGateways.forEach(gateway -> keys.add(gateway.key));
    for (Region region : regions) {
      for (Outcomes outcomes : region.openDeliveries) {
        BitSet offsets = recipients.findOffsets(outcomes.delivery);
        offsets.andNot(outcomes.applied.toBitSet());
        if (!offsets.isEmpty()) {
          outcomes.assumptions.add(new Assumption(new TreeSet<>(keys), offsets));
        }
        if (!offsets.isEmpty() || outcomes.dueMillis != NOT_DUE) {
          outcomes.dueMillis = timeMillis;
        }
      }
    }
  }

  private static boolean hasFinalResults(List<ReportedGateway> gateways, DeliveryKey key) {
    for (ReportedGateway gateway : gateways) {
      if (!gateway.hasFinalResult(key)) {
        return false;
      }
    }
    return true;
  }

  private void scheduleRecord(Outcomes outcomes) {
    outcomes.dueMillis = Math.min(outcomes.dueMillis, timeMillis + PROVISIONAL_DELAY_MILLIS);
  }

  /** {@code unconfirmed} holds the offsets that are so in addition to the reported ones. */
  private static SparseDeliveryEntry.Region createRecord(
      Outcomes outcomes, BitSet unconfirmed, BitSet supersededOffsets, boolean isClosed) {
    outcomes.dueMillis = NOT_DUE;
    OpenDelivery delivery = outcomes.delivery;
    BitSet applied = outcomes.applied.toBitSet();
    BitSet continued = outcomes.continued.toBitSet();
    BitSet idle = outcomes.idle.toBitSet();
    var superseded = (BitSet) supersededOffsets.clone();
    unconfirmed.or(outcomes.unconfirmed.toBitSet());
    outcomes.assumptions.forEach(assumption -> unconfirmed.or(assumption.offsets()));
    // A battery with several outcomes, from two gateways or two attempts, has the first in this
    // order.
    BitSet decided = new BitSet();
    for (BitSet outcome : List.of(applied, unconfirmed, continued, idle, superseded)) {
      outcome.clear(delivery.batteryCount(), Integer.MAX_VALUE);
      outcome.andNot(decided);
      decided.or(outcome);
    }
    var record =
        new RegionDelivery(
            outcomes.setpointIndex,
            delivery.key().regionIndex(),
            isClosed,
            applied.toByteArray(),
            unconfirmed.toByteArray(),
            superseded.toByteArray());
    return new SparseDeliveryEntry.Region(record, idle.toByteArray(), continued.toByteArray());
  }

  private static List<SparseDeliveryEntry> groupRecords(List<SparseDeliveryEntry.Region> records) {
    List<SparseDeliveryEntry> entries = new ArrayList<>();
    long byteCount = 0;
    for (int start = 0, end = 1; end <= records.size(); end++) {
      byteCount +=
          RecordCodec.of(SparseDeliveryEntry.Region.class).computeSize(records.get(end - 1));
      if (byteCount >= MAX_ENTRY_BYTES || end == records.size()) {
        entries.add(new SparseDeliveryEntry(records.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
    return entries;
  }

  private @Nullable Outcomes findOutcomes(DeliveryKey key) {
    if (key.regionIndex() < regions.size()) {
      List<Outcomes> openDeliveries = regions.get(key.regionIndex()).openDeliveries;
      for (int i = openDeliveries.size() - 1; i >= 0; i--) {
        if (openDeliveries.get(i).setpointIndex == key.setpointIndex()) {
          return openDeliveries.get(i);
        }
      }
    }
    return null;
  }
}

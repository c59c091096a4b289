package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.PackedBitmap;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Merges the gateways' delivery results into the bitmaps that the leader journals. */
final class DeliveryCollector {
  /**
   * Ticks between a change to an open delivery and its provisional record. Most deliveries close
   * sooner.
   */
  private static final int PROVISIONAL_DELAY_TICKS = 10;

  /**
   * A delivery closes this long after it finished even if a registered gateway has not reported.
   */
  private static final long CLOSE_TIMEOUT_MILLIS = 30_000;

  /**
   * An entry ends after this many bytes of bitmaps, and further records wait for the next tick. It
   * is four times what a tick produces at 7,000,000 setpoints a second.
   */
  static final int MAX_ENTRY_BYTES = 2 << 20;

  /**
   * The setpoints that deregistered {@code gateways} may have sent. They count as unconfirmed until
   * all of those have registered again, and so will report the true outcomes.
   */
  private record Assumption(Set<GatewayKey> gateways, BitSet offsets) {}

  private static final class Bitmaps {
    private final BitSet applied;
    private final BitSet unconfirmed;
    private final BitSet idle;
    private final BitSet continued;
    private final List<Assumption> assumptions = new ArrayList<>();
    private long dueTick = Long.MAX_VALUE;

    private Bitmaps(OpenDelivery delivery) {
      applied = BitSet.valueOf(delivery.applied());
      unconfirmed = BitSet.valueOf(delivery.unconfirmed());
      idle = BitSet.valueOf(delivery.idle());
      continued = BitSet.valueOf(delivery.continued());
    }
  }

  private static final class RecordList {
    private final List<SparseDeliveryEntry.Region> records = new ArrayList<>();
    private long byteCount;

    void addRecord(SparseDeliveryEntry.Region record) {
      records.add(record);
      byteCount += RecordCodec.of(SparseDeliveryEntry.Region.class).computeSize(record);
    }

    boolean isFull() {
      return byteCount >= MAX_ENTRY_BYTES;
    }

    Optional<SparseDeliveryEntry> createEntry() {
      return records.isEmpty() ? Optional.empty() : Optional.of(new SparseDeliveryEntry(records));
    }
  }

  private final DeliveryHost host;
  private final DeliveryLedger ledger;
  private final Map<DeliveryKey, Bitmaps> bitmapsByKey = new TreeMap<>();
  private long tickCount;

  DeliveryCollector(DeliveryHost host, DeliveryLedger ledger) {
    this.host = host;
    this.ledger = ledger;
  }

  void addResult(GatewayReport.Result result) {
    OpenDelivery delivery = ledger.findDelivery(result.key());
    if (delivery != null) {
      Bitmaps bitmaps = getBitmaps(delivery);
      PackedBitmap.addToBitmap(result.appliedOffsets(), delivery.batteryCount(), bitmaps.applied);
      PackedBitmap.addToBitmap(
          result.unconfirmedOffsets(), delivery.batteryCount(), bitmaps.unconfirmed);
      PackedBitmap.addToBitmap(result.idleOffsets(), delivery.batteryCount(), bitmaps.idle);
      PackedBitmap.addToBitmap(
          result.continuedOffsets(), delivery.batteryCount(), bitmaps.continued);
      scheduleRecord(bitmaps);
    }
  }

  /**
   * Marks every setpoint that {@code silentFeeds} may have sent without reporting it as
   * unconfirmed, and returns entries with all that is not yet journaled. That includes what they
   * did report, because a later leader will not wait for them to repeat it.
   */
  List<SparseDeliveryEntry> abandonGateways(List<GatewayFeed> silentFeeds) {
    var recipients = new PossibleRecipients(silentFeeds);
    var keys = new TreeSet<GatewayKey>();
    silentFeeds.forEach(feed -> keys.add(feed.key));
    List<SparseDeliveryEntry> entries = new ArrayList<>();
    var records = new RecordList();
    for (OpenDelivery delivery : ledger.getOpenDeliveries()) {
      Bitmaps bitmaps = getBitmaps(delivery);
      BitSet offsets = recipients.findOffsets(delivery);
      offsets.andNot(bitmaps.applied);
      if (!offsets.isEmpty()) {
        bitmaps.assumptions.add(new Assumption(new TreeSet<>(keys), offsets));
      }
      if (!offsets.isEmpty() || bitmaps.dueTick != Long.MAX_VALUE) {
        records.addRecord(createRecord(delivery, false));
      }
      if (records.isFull()) {
        records.createEntry().ifPresent(entries::add);
        records = new RecordList();
      }
    }
    records.createEntry().ifPresent(entries::add);
    return entries;
  }

  /** Call it once the gateway's registration is applied. Every leader then awaits its results. */
  void withdrawAssumptions(GatewayKey key) {
    for (Bitmaps bitmaps : bitmapsByKey.values()) {
      bitmaps.assumptions.forEach(assumption -> assumption.gateways().remove(key));
      if (bitmaps.assumptions.removeIf(assumption -> assumption.gateways().isEmpty())) {
        scheduleRecord(bitmaps);
      }
    }
  }

  /** Returns the records that are due in this tick. The previous entry must have been applied. */
  Optional<SparseDeliveryEntry> createEntry(List<GatewayFeed> activeFeeds, long journalTimeMillis) {
    tickCount++;
    var recipients = new PossibleRecipients(activeFeeds);
    var records = new RecordList();
    for (OpenDelivery delivery : ledger.getOpenDeliveries()) {
      if (records.isFull()) {
        break;
      }
      long finishedMillis = journalTimeMillis - delivery.finishMillis();
      if (finishedMillis >= CLOSE_TIMEOUT_MILLIS
          || (finishedMillis >= 0
              && activeFeeds.stream().allMatch(feed -> feed.hasFinalResult(delivery.key())))) {
        getBitmaps(delivery).unconfirmed.or(recipients.findOffsets(delivery));
        records.addRecord(createRecord(delivery, true));
        bitmapsByKey.remove(delivery.key());
      } else if (getBitmaps(delivery).dueTick <= tickCount) {
        records.addRecord(createRecord(delivery, false));
      }
    }
    return records.createEntry();
  }

  private void scheduleRecord(Bitmaps bitmaps) {
    bitmaps.dueTick = Math.min(bitmaps.dueTick, tickCount + PROVISIONAL_DELAY_TICKS);
  }

  private SparseDeliveryEntry.Region createRecord(OpenDelivery delivery, boolean isClosed) {
    Bitmaps bitmaps = getBitmaps(delivery);
    bitmaps.dueTick = Long.MAX_VALUE;

    BitSet superseded = new BitSet();
    if (isClosed && delivery.isSuperseded()) {
      superseded =
          host.getReachableOffsets(delivery.key().regionIndex()).get(0, delivery.batteryCount());
    }
    BitSet unconfirmed = bitmaps.unconfirmed;
    BitSet continued = bitmaps.continued;
    BitSet idle = bitmaps.idle;
    if (!bitmaps.assumptions.isEmpty()) {
      // The reported outcomes must outlast an assumption.
      unconfirmed = (BitSet) unconfirmed.clone();
      continued = (BitSet) continued.clone();
      idle = (BitSet) idle.clone();
      for (Assumption assumption : bitmaps.assumptions) {
        unconfirmed.or(assumption.offsets());
      }
    }
    // A battery with several outcomes, from two gateways or two attempts, has the first in this
    // order.
    BitSet decided = new BitSet();
    for (BitSet outcome : List.of(bitmaps.applied, unconfirmed, continued, idle, superseded)) {
      outcome.andNot(decided);
      decided.or(outcome);
    }
    var record =
        new RegionDelivery(
            delivery.key().setpointIndex(),
            delivery.key().regionIndex(),
            isClosed,
            bitmaps.applied.toByteArray(),
            unconfirmed.toByteArray(),
            superseded.toByteArray());
    return new SparseDeliveryEntry.Region(record, idle.toByteArray(), continued.toByteArray());
  }

  private Bitmaps getBitmaps(OpenDelivery delivery) {
    return bitmapsByKey.computeIfAbsent(delivery.key(), _ -> new Bitmaps(delivery));
  }
}

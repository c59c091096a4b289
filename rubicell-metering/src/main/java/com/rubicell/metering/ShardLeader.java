package com.rubicell.metering;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates and appends readings during one term of a shard's leader.
 *
 * <p>{@code acceptedReadings} and the {@link IntervalStore} together hold exactly the readings that
 * are not early and are committed, appended in this term or in the open batch. {@code
 * batchedEarlyReadings} does the same for early batches, so each rank has its own first value. Each
 * set is discarded with the term, because a later leader may discard this term's tail. An upload is
 * answered only when everything accepted up to and including it is committed, so a duplicate is
 * never acknowledged before its original.
 *
 * <p>An {@link EarlyReading} is first committed to the {@link EarlyReadingSet}, if that has room.
 * The leader later uploads it to itself, and so drops it if a value that is not early has arrived.
 */
final class ShardLeader {
  /**
   * All gateways send their live readings at the same journal times, and this covers the spread of
   * their arrivals. Backlog is sent under credit, so its throughput depends on a short delay.
   */
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Bounds the time for which encoding or applying one batch occupies the node thread. */
  private static final int MAX_BATCH_READINGS = 1 << 17;

  /** Backlog is rejected beyond this many uncommitted readings, which bounds a live one's wait. */
  static final int MAX_UNCOMMITTED_FOR_BACKLOG = 1 << 20;

  /** An early reading waits for the cut of its period, unless more than this many wait. */
  private static final int MAX_EARLY_COUNT_UNTIL_CUT = EarlyReadingSet.MAX_READING_COUNT / 2;

  /** Beyond {@link #MAX_EARLY_COUNT_UNTIL_CUT}, it waits this long after its second. */
  private static final int EARLY_READING_DELAY_SECONDS = 60;

  /** A reading with at most this lead may use {@link EarlyReadingSet#RESERVED_READING_COUNT}. */
  private static final int SHORT_LEAD_SECONDS = 300;

  private record Response(NodeId gateway, UploadCommitted message) {}

  private record AppendedBatch(
      long lastIndex,
      long[] readingKeys,
      int batchedCount,
      int earlyReadingCount,
      List<Response> responses) {}

  private record UploadKey(NodeId gateway, long uploadId) {}

  /** An upload whose {@code rows}, ascending by their {@code keys}, may be in the store. */
  private record Search(
      NodeId gateway, ReadingUpload upload, BitSet duplicateRows, int[] rows, long[] keys) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final IntervalStore store;
  private final OpenBatches openBatches;
  private final List<Response> openResponses = new ArrayList<>();
  private final Queue<AppendedBatch> appendedBatches = new ArrayDeque<>();
  private final LongArrayList openKeys = new LongArrayList();
  private final Set<UploadKey> uploadsInSearch = new HashSet<>();
  private final EarlyReadingSet earlyReadings;
  private final ReadingSet batchedEarlyReadings;
  private final List<EarlyReading> openEarlyReadings = new ArrayList<>();
  private final List<EarlyReading> openRemovals = new ArrayList<>();
  private final Int2ObjectMap<NodeId> repeatingGatewayByBattery = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<NodeId> lastEarlyGatewayByBattery = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap lastEarlySecondByBattery = new Int2LongOpenHashMap();
  private ReadingSet acceptedReadings;

  /** Whether a page-out has reset {@code acceptedReadings} to the committed readings. */
  private boolean lacksUncommittedReadings;

  private long pageOutIndex;
  private long lastRemovalIndex;
  private int uncommittedEarlyCount;
  private long uncommittedReadingCount;
  private long appliedIndex;
  private @Nullable Cancellable appendTimer;

  ShardLeader(
      Environment environment,
      ReplicatedJournal journal,
      EarlyReadingSet earlyReadings,
      ReadingSet batchedEarlyReadings,
      int periodSeconds,
      IntervalStore store,
      ReadingSet acceptedReadings,
      long appliedIndex) {
    this.environment = environment;
    this.journal = journal;
    this.earlyReadings = earlyReadings;
    this.batchedEarlyReadings = batchedEarlyReadings;
    this.openBatches = new OpenBatches(periodSeconds);
    this.acceptedReadings = acceptedReadings;
    this.store = store;
    this.appliedIndex = appliedIndex;
    this.pageOutIndex = appliedIndex;
  }

  void handleUpload(NodeId gateway, ReadingUpload upload) {
    if (uploadsInSearch.contains(new UploadKey(gateway, upload.uploadId()))) {
      return;
    }
    Admission admission =
        upload.backlog() && uncommittedReadingCount >= MAX_UNCOMMITTED_FOR_BACKLOG
            ? Admission.OVERLOADED
            : journal.getAdmission();
    if (admission != Admission.OPEN) {
      environment.send(gateway, new UploadRejected(upload.uploadId(), admission));
      return;
    }
    acceptUpload(gateway, upload);
    if (earlyReadings.getReadingCount() > MAX_EARLY_COUNT_UNTIL_CUT) {
      releaseEarlyReadings(journal.getNextEntryTimeMillis() / 1000 - EARLY_READING_DELAY_SECONDS);
    }
  }

  /** Moves one upload of early readings before {@code endSecond}, unless a move is uncommitted. */
  void releaseEarlyReadings(long endSecond) {
    NodeId self = environment.getNodeId();
    if (earlyReadings.hasReadingBefore(endSecond)
        && openRemovals.isEmpty()
        && lastRemovalIndex <= appliedIndex
        && uploadsInSearch.stream().noneMatch(key -> key.gateway().equals(self))) {
      acceptUpload(self, earlyReadings.createUpload(endSecond));
    }
  }

  private void acceptUpload(NodeId gateway, ReadingUpload upload) {
    restoreUncommittedReadings();
    var duplicateRows = new BitSet();
    boolean isRelease = gateway.equals(environment.getNodeId());
    var pagedRows = new IntArrayList();
    for (int row : upload.listRowsInProcessingOrder()) {
      int batteryIndex = upload.batteryIndexes()[row];
      long second = upload.seconds()[row];
      boolean isNewEarly = upload.isEarly(row) && !isRelease;
      boolean hasEarlyValue =
          earlyReadings.findReading(batteryIndex, second) != null
              || batchedEarlyReadings.containsReading(batteryIndex, second);
      if (!upload.backlog()
          && detectOtherSource(gateway, batteryIndex, second, isNewEarly, hasEarlyValue)) {
        duplicateRows.set(row);
      }
      if (isNewEarly && hasEarlyValue) {
        continue;
      }
      if (isNewEarly && hasEarlyCapacity(second)) {
        openEarlyReadings.add(upload.createEarlyReading(row));
        uncommittedEarlyCount++;
      } else if (!acceptedReadings.isResident(batteryIndex, second)) {
        duplicateRows.clear(row); // finishSearch drops the rows that are set.
        pagedRows.add(row);
      } else if (!acceptReading(upload, row)) {
        duplicateRows.set(row);
      }
    }
    if (pagedRows.isEmpty()) {
      queueResponse(gateway, upload, duplicateRows);
    } else {
      // The sort is stable, so the first copy of a reading stands.
      pagedRows.sort(
          (int left, int right) -> Long.compare(upload.getKey(left), upload.getKey(right)));
      long[] keys = pagedRows.intStream().mapToLong(upload::getKey).toArray();
      searchStore(new Search(gateway, upload, duplicateRows, pagedRows.toIntArray(), keys), 0);
    }
    appendWhenDue();
  }

  private boolean hasEarlyCapacity(long second) {
    boolean hasShortLead = second <= journal.getNextEntryTimeMillis() / 1000 + SHORT_LEAD_SECONDS;
    return earlyReadings.getReadingCount() + uncommittedEarlyCount
        < EarlyReadingSet.MAX_READING_COUNT
            + (hasShortLead ? EarlyReadingSet.RESERVED_READING_COUNT : 0);
  }

  /**
   * Records a live reading, and returns whether it is early although another gateway has just sent
   * the same second, or repeated an early second of its battery. It is then answered as a
   * duplicate, which is the gateway's evidence of a shared identity. A battery whose clock was
   * corrected sends no more early readings.
   */
  private boolean detectOtherSource(
      NodeId gateway, int batteryIndex, long second, boolean isEarly, boolean hasEarlyValue) {
    NodeId repeatingGateway = isEarly ? repeatingGatewayByBattery.remove(batteryIndex) : null;
    NodeId previousGateway = isEarly ? lastEarlyGatewayByBattery.put(batteryIndex, gateway) : null;
    // The first copy may be uncommitted.
    boolean repeatsLastSecond =
        isEarly && lastEarlySecondByBattery.put(batteryIndex, second) == second;
    if (repeatsLastSecond && !gateway.equals(previousGateway)) {
      // Either gateway may be first with the next second, and this node's id equals neither's.
      repeatingGatewayByBattery.put(batteryIndex, environment.getNodeId());
      return true;
    }
    if (hasEarlyValue || repeatsLastSecond) {
      repeatingGatewayByBattery.put(batteryIndex, gateway);
    }
    return repeatingGateway != null && !repeatingGateway.equals(gateway);
  }

  /** Starts again from {@code committedReadings}, from which the entry paged intervals out. */
  void handlePageOut(long entryIndex, ReadingSet committedReadings) {
    pageOutIndex = entryIndex;
    acceptedReadings = committedReadings;
    lacksUncommittedReadings = true;
  }

  /**
   * Call it before using {@code acceptedReadings} or removing a batch. Consecutive page-outs share
   * one pass.
   */
  private void restoreUncommittedReadings() {
    if (!lacksUncommittedReadings) {
      return;
    }
    lacksUncommittedReadings = false;
    LongStream.concat(
            appendedBatches.stream().flatMapToLong(batch -> LongStream.of(batch.readingKeys())),
            openKeys.longStream())
        .forEach(
            key ->
                acceptedReadings.addReading(
                    ReadingKeys.getBatteryIndex(key), ReadingKeys.getSecond(key)));
  }

  void handleEntryApplied(long index) {
    appliedIndex = index;
    sendCommittedResponses();
  }

  void endTerm() {
    cancelAppendTimer();
    uploadsInSearch.clear();
  }

  private void searchStore(Search search, long afterIndex) {
    var uploadKey = new UploadKey(search.gateway(), search.upload().uploadId());
    uploadsInSearch.add(uploadKey);
    long searchedIndex = pageOutIndex;
    store.searchKeys(
        search.keys(),
        afterIndex,
        result -> {
          if (!uploadsInSearch.remove(uploadKey)) {
            return;
          }
          if (result.isPresent()) {
            finishSearch(search, searchedIndex, result.get());
          } else if (!search.gateway().equals(environment.getNodeId())) {
            environment.send(
                search.gateway(), new UploadRejected(uploadKey.uploadId(), Admission.OVERLOADED));
          }
        });
  }

  private void finishSearch(Search search, long searchedIndex, BitSet foundPositions) {
    BitSet duplicateRows = search.duplicateRows();
    foundPositions.stream().forEach(position -> duplicateRows.set(search.rows()[position]));
    if (searchedIndex < pageOutIndex) {
      searchStore(search, searchedIndex);
      return;
    }
    restoreUncommittedReadings();
    for (int row : search.rows()) {
      if (!duplicateRows.get(row) && !acceptReading(search.upload(), row)) {
        duplicateRows.set(row);
      }
    }
    queueResponse(search.gateway(), search.upload(), duplicateRows);
    appendWhenDue();
  }

  private void queueResponse(NodeId gateway, ReadingUpload upload, BitSet duplicateRows) {
    if (gateway.equals(environment.getNodeId())) {
      IntStream.range(0, upload.getReadingCount())
          .mapToObj(upload::createEarlyReading)
          .forEach(openRemovals::add);
      return;
    }
    var response = new UploadCommitted(upload.uploadId(), duplicateRows.toLongArray());
    openResponses.add(new Response(gateway, response));
  }

  private void appendWhenDue() {
    if (openBatches.getReadingCount() + openEarlyReadings.size() >= MAX_BATCH_READINGS) {
      appendBatch();
    } else if (appendTimer == null) {
      appendTimer = environment.schedule(BATCH_DELAY_NANOS, this::appendBatch);
    }
  }

  private void cancelAppendTimer() {
    if (appendTimer != null) {
      appendTimer.cancel();
      appendTimer = null;
    }
  }

  /** Adds a reading to an open batch, unless one of at least its rank has been accepted. */
  private boolean acceptReading(ReadingUpload upload, int row) {
    int batteryIndex = upload.batteryIndexes()[row];
    long second = upload.seconds()[row];
    if (upload.isEarly(row)) {
      if (acceptedReadings.containsReading(batteryIndex, second)
          || !batchedEarlyReadings.addReading(batteryIndex, second)) {
        return false;
      }
    } else if (acceptedReadings.addReading(batteryIndex, second)) {
      openKeys.add(upload.getKey(row));
    } else {
      return false;
    }
    openBatches.addReading(upload, row);
    uncommittedReadingCount++;
    return true;
  }

  private void appendBatch() {
    cancelAppendTimer();
    int batchedCount = openBatches.getReadingCount();
    openBatches.drainBatches(
        (payload, period) -> journal.append(ReadingBatch.ENTRY_TYPE, period, payload));
    batchedEarlyReadings.discardClosedIntervalsIfFull();
    appendEarlyReadingChange();
    appendedBatches.add(
        new AppendedBatch(
            journal.getNextIndex() - 1,
            openKeys.toLongArray(),
            batchedCount,
            openEarlyReadings.size(),
            List.copyOf(openResponses)));
    openResponses.clear();
    openKeys.clear();
    openEarlyReadings.clear();
    openRemovals.clear();
    sendCommittedResponses();
  }

  /** Call it after appending the reading batches that replace {@code openRemovals}. */
  private void appendEarlyReadingChange() {
    if (!openRemovals.isEmpty()) {
      lastRemovalIndex = journal.getNextIndex();
    }
    if (!openRemovals.isEmpty() || !openEarlyReadings.isEmpty()) {
      journal.append(
          EarlyReadingChange.ENTRY_TYPE,
          EntryHeader.NO_PERIOD,
          new EarlyReadingChange(openEarlyReadings, openRemovals).encode());
    }
  }

  private void sendCommittedResponses() {
    while (!appendedBatches.isEmpty() && appendedBatches.element().lastIndex() <= appliedIndex) {
      restoreUncommittedReadings();
      AppendedBatch batch = appendedBatches.remove();
      uncommittedReadingCount -= batch.batchedCount();
      uncommittedEarlyCount -= batch.earlyReadingCount();
      batch
          .responses()
          .forEach(response -> environment.send(response.gateway(), response.message()));
    }
  }
}

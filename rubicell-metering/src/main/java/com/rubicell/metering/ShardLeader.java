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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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

  /** A few milliseconds of the node thread. */
  private static final int SLICE_READING_COUNT = 1 << 14;

  /** Backlog waits beyond this many uncommitted readings, which bounds a live one's wait. */
  private static final int MAX_UNCOMMITTED_FOR_BACKLOG = 1 << 20;

  /** Bounds what a new leader must apply before it serves. */
  private static final int MAX_UNCOMMITTED_READINGS = 2 * MAX_UNCOMMITTED_FOR_BACKLOG;

  /** An early reading waits for the cut of its period, unless more than this many wait. */
  private static final int MAX_EARLY_COUNT_UNTIL_CUT = EarlyReadingSet.MAX_READING_COUNT / 2;

  /** Beyond {@link #MAX_EARLY_COUNT_UNTIL_CUT}, it waits this long after its second. */
  private static final int EARLY_READING_DELAY_SECONDS = 60;

  /** A reading with at most this lead may use {@link EarlyReadingSet#RESERVED_READING_COUNT}. */
  private static final int SHORT_LEAD_SECONDS = 300;

  private record Response(NodeId gateway, UploadCommitted message) {}

  private record AppendedBatch(
      long lastIndex,
      List<Payload> payloads,
      int batchedCount,
      int earlyReadingCount,
      List<Response> responses) {}

  private record Payload(byte[] bytes, long period) {}

  /** An upload whose {@code rows}, ascending by their {@code keys}, may be in the store. */
  private record Search(
      NodeId gateway, ReadingUpload upload, BitSet duplicateRows, int[] rows, long[] keys) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final IntervalStore store;
  private final OpenBatches openBatches;
  private final List<Response> openResponses = new ArrayList<>();
  private final Queue<AppendedBatch> appendedBatches = new ArrayDeque<>();
  private final UploadInbox inbox = new UploadInbox();
  private final int periodSeconds;

  /**
   * Includes every battery that has an early value, so that the others' readings need no search.
   */
  private final BitSet earlyBatteryIndexes = new BitSet();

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
  private @Nullable Cancellable sliceTimer;
  private boolean isReleaseInSearch;
  private boolean hasTermEnded;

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
    this.periodSeconds = periodSeconds;
    earlyReadings.streamBatteryIndexes().forEach(earlyBatteryIndexes::set);
    batchedEarlyReadings.streamBatteryIndexes().forEach(earlyBatteryIndexes::set);
  }

  void handleUpload(NodeId gateway, ReadingUpload upload) {
    if (inbox.isUnanswered(gateway, upload.uploadId())) {
      return;
    }
    Admission admission = journal.getAdmission();
    if (admission != Admission.OPEN) {
      rejectUpload(gateway, upload, admission);
    } else if (inbox.offerUpload(gateway, upload)) {
      scheduleSlice();
    } else {
      rejectUpload(gateway, upload, Admission.OVERLOADED);
    }
  }

  private void rejectUpload(NodeId gateway, ReadingUpload upload, Admission reason) {
    inbox.recordAnswer(gateway, upload.uploadId());
    environment.send(gateway, new UploadRejected(upload.uploadId(), reason));
  }

  private void scheduleSlice() {
    if (sliceTimer == null && inbox.hasWaitingUploads()) {
      sliceTimer = environment.schedule(1, this::acceptSlice);
    }
  }

  /**
   * The node thread reads its sockets and applies an entry between two slices. So commits keep up
   * with appends, and peers hear from this replica, however many uploads wait.
   */
  private void acceptSlice() {
    sliceTimer = null;
    int readingCount = 0;
    while (readingCount < SLICE_READING_COUNT) {
      UploadInbox.Item item =
          uncommittedReadingCount < MAX_UNCOMMITTED_READINGS
              ? inbox.pollUpload(uncommittedReadingCount < MAX_UNCOMMITTED_FOR_BACKLOG)
              : null;
      if (item == null) {
        return; // An upload or a commit schedules the next slice.
      }
      Admission admission = journal.getAdmission();
      if (admission != Admission.OPEN) {
        rejectUpload(item.gateway(), item.upload(), admission);
        continue;
      }
      acceptUpload(item.gateway(), item.upload());
      readingCount += item.upload().getReadingCount();
      if (earlyReadings.getReadingCount() > MAX_EARLY_COUNT_UNTIL_CUT) {
        releaseEarlyReadings(journal.getNextEntryTimeMillis() / 1000 - EARLY_READING_DELAY_SECONDS);
      }
    }
    scheduleSlice();
  }

  /** Moves one upload of early readings before {@code endSecond}, unless a move is uncommitted. */
  void releaseEarlyReadings(long endSecond) {
    NodeId self = environment.getNodeId();
    if (earlyReadings.hasReadingBefore(endSecond)
        && openRemovals.isEmpty()
        && lastRemovalIndex <= appliedIndex
        && !isReleaseInSearch) {
      acceptUpload(self, earlyReadings.createUpload(endSecond));
    }
  }

  private void acceptUpload(NodeId gateway, ReadingUpload upload) {
    restoreUncommittedReadings();
    var duplicateRows = new BitSet();
    boolean isRelease = gateway.equals(environment.getNodeId());
    var pagedRows = new IntArrayList();
    acceptedReadings.prefetchBatteries(upload.batteryIndexes());
    for (int row : upload.listRowsInProcessingOrder()) {
      int batteryIndex = upload.batteryIndexes()[row];
      if (upload.isEarly(row)) {
        earlyBatteryIndexes.set(batteryIndex);
      }
      long second = upload.seconds()[row];
      boolean isNewEarly = upload.isEarly(row) && !isRelease;
      boolean hasEarlyValue =
          earlyBatteryIndexes.get(batteryIndex)
              && (earlyReadings.findReading(batteryIndex, second) != null
                  || batchedEarlyReadings.containsReading(batteryIndex, second));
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
    // Only appended readings can be restored.
    if (openBatches.getReadingCount() > 0) {
      appendBatch();
    }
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
    var batch = new ReadingBatch();
    appendedBatches.stream()
        .flatMap(appended -> appended.payloads().stream())
        .forEach(
            payload -> {
              batch.decode(payload.bytes(), periodSeconds);
              if (!batch.isEarly()) {
                acceptedReadings.addBatch(batch, payload.period() * periodSeconds);
              }
            });
  }

  void handleEntryApplied(long index) {
    appliedIndex = index;
    sendCommittedResponses();
    scheduleSlice();
  }

  void endTerm() {
    cancelAppendTimer();
    if (sliceTimer != null) {
      sliceTimer.cancel();
    }
    hasTermEnded = true;
  }

  private void searchStore(Search search, long afterIndex) {
    boolean isRelease = search.gateway().equals(environment.getNodeId());
    isReleaseInSearch |= isRelease;
    long searchedIndex = pageOutIndex;
    store.searchKeys(
        search.keys(),
        afterIndex,
        result -> {
          if (hasTermEnded) {
            return;
          }
          isReleaseInSearch &= !isRelease;
          if (result.isPresent()) {
            finishSearch(search, searchedIndex, result.get());
          } else if (!isRelease) {
            rejectUpload(search.gateway(), search.upload(), Admission.OVERLOADED);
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
    } else if (!acceptedReadings.addReading(batteryIndex, second)) {
      return false;
    }
    openBatches.addReading(upload, row);
    uncommittedReadingCount++;
    return true;
  }

  private void appendBatch() {
    cancelAppendTimer();
    int batchedCount = openBatches.getReadingCount();
    var payloads = new ArrayList<Payload>();
    openBatches.drainBatches(
        (payload, period) -> {
          journal.append(ReadingBatch.ENTRY_TYPE, period, payload);
          payloads.add(new Payload(payload, period));
        });
    batchedEarlyReadings.discardClosedIntervalsIfFull();
    appendEarlyReadingChange();
    appendedBatches.add(
        new AppendedBatch(
            journal.getNextIndex() - 1,
            payloads,
            batchedCount,
            openEarlyReadings.size(),
            List.copyOf(openResponses)));
    openResponses.clear();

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
      for (Response response : batch.responses()) {
        inbox.recordAnswer(response.gateway(), response.message().uploadId());
        environment.send(response.gateway(), response.message());
      }
    }
  }
}

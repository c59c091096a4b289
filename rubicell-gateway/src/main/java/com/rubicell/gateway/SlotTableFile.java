package com.rubicell.gateway;

import com.rubicell.gateway.HubSlotTables.SlotTable;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.VersionedCodec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link HubSlotTables} across a restart of every gateway. No attachment waits for the
 * file, and a gateway that cannot read or write it runs without it.
 */
public final class SlotTableFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotTableFile.class);
  private static final String FILE_NAME = "slot-tables";
  private static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Tables whose slots have not changed are written once in this many checks. */
  private static final int CHECKS_PER_REFRESH = 60;

  /** An older table has probably been replaced, and would refuse the resends of a correct hub. */
  private static final long MAX_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** A table from a journal time that was ahead would take precedence over all later ones. */
  private static final long MAX_LEAD_MILLIS = TimeUnit.SECONDS.toMillis(5);

  /** The last version that changed the file, so that it survives a downgrade to that release. */
  private static final int FORMAT_VERSION = 4;

  private static final VersionedCodec<Content> CODEC =
      VersionedCodec.of(Content.class, FORMAT_VERSION);

  /** The tables, from the least to the most recently stored. */
  public record Content(List<SlotTable> tables) {}

  private final Environment environment;
  private final HubSlotTables tables;
  private final Disk disk;
  private long writtenChangeCount;
  private int checkCount;
  private boolean isWriting;

  private SlotTableFile(Environment environment, HubSlotTables tables, Disk disk) {
    this.environment = environment;
    this.tables = tables;
    this.disk = disk;
  }

  /** Adds the stored tables to {@code tables}, and stores their later changes. */
  static void startPersisting(Environment environment, HubSlotTables tables, Disk disk) {
    var file = new SlotTableFile(environment, tables, disk);
    file.readTables();
    environment.scheduleRepeating(CHECK_INTERVAL_NANOS, file::writeTablesIfDue);
  }

  private void readTables() {
    try {
      byte[] bytes = disk.read(FILE_NAME, 0, Integer.MAX_VALUE);
      if (bytes.length > 0) {
        selectRecentTables(decodeContent(bytes).tables(), environment.getWallClockMillis())
            .forEach(tables::restoreTable);
      }
    } catch (UncheckedIOException | FormatException e) {
      LOGGER.warn("ignoring the file {}, which cannot be read: {}", FILE_NAME, e.toString());
    }
    writtenChangeCount = tables.getChangeCount();
  }

  private void writeTablesIfDue() {
    checkCount++;
    if (isWriting
        || (tables.getChangeCount() == writtenChangeCount
            && (writtenChangeCount == 0 || checkCount < CHECKS_PER_REFRESH))) {
      return;
    }
    isWriting = true;
    checkCount = 0;
    boolean hasChanged = tables.getChangeCount() != writtenChangeCount;
    writtenChangeCount = tables.getChangeCount();
    List<SlotTable> allTables = tables.listAllTables();
    long nowMillis = environment.getWallClockMillis();
    disk.execute(
        Disk.Queue.BACKGROUND,
        () -> writeTables(selectRecentTables(allTables, nowMillis), hasChanged),
        () -> isWriting = false);
  }

  private void writeTables(List<SlotTable> recentTables, boolean hasChanged) {
    try {
      disk.delete(TEMPORARY_FILE_NAME);
      byte[] content = CODEC.encode(new Content(recentTables));
      disk.write(TEMPORARY_FILE_NAME, 0, List.of(computeChecksum(content), content));
      disk.sync(TEMPORARY_FILE_NAME);
      disk.rename(TEMPORARY_FILE_NAME, FILE_NAME);
      disk.syncDirectory();
    } catch (UncheckedIOException e) {
      LOGGER.warn("cannot write the file {}: {}", FILE_NAME, e.toString());
      if (hasChanged) {
        deleteOutdatedFile();
      }
    }
  }

  /** Its tables would refuse the resends of a correct hub. A full disk still allows a deletion. */
  private void deleteOutdatedFile() {
    try {
      disk.delete(FILE_NAME);
      disk.syncDirectory();
    } catch (UncheckedIOException e) {
      LOGGER.warn("cannot delete the outdated file {}: {}", FILE_NAME, e.toString());
    }
  }

  /** A damaged battery id or slot would refuse the resends of a correct hub. */
  private static Content decodeContent(byte[] bytes) {
    byte[] content = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
    if (!Arrays.equals(Arrays.copyOf(bytes, Integer.BYTES), computeChecksum(content))) {
      throw new FormatException("its checksum does not match");
    }
    return CODEC.decode(content);
  }

  private static byte[] computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
  }

  private static List<SlotTable> selectRecentTables(List<SlotTable> allTables, long nowMillis) {
    return allTables.stream()
        .filter(
            table ->
                table.inputMillis() >= nowMillis - MAX_AGE_MILLIS
                    && table.connectMillis() <= nowMillis + MAX_LEAD_MILLIS)
        .toList();
  }
}

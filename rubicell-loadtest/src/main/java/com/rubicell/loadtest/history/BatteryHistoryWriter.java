package com.rubicell.loadtest.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes battery events to a file without allocating.
 *
 * <p>An event is a sequence of zigzag varints: type, then row and time in microseconds as
 * differences from the previous event, then the fields of the type. A final {@code END} event
 * distinguishes a complete history from that of a simulator that crashed.
 */
public final class BatteryHistoryWriter implements BatteryRecorder, Closeable {
  /** The file name suffix of battery histories. */
  public static final String FILE_SUFFIX = ".battery-history";

  static final int CONNECTED = 1;
  static final int DISCONNECTED = 2;
  static final int SETPOINT_APPLIED = 3;
  static final int SETPOINT_DISCARDED = 4;
  static final int IDLE = 5;
  static final int READING_CREATED = 6;
  static final int READING_ACKNOWLEDGED = 7;
  static final int READING_REFUSED = 8;
  static final int END = 9;
  static final int CONTINUATION = 10;
  static final int PROFILE_POINT = 11;

  private static final int MAX_EVENT_BYTES = 64;

  private final OutputStream output;
  private final byte[] buffer = new byte[1 << 16];
  private int length;
  private int previousRow;
  private long previousMicros;
  private long previousEntryIndex;
  private long previousSecond;

  /** Creates {@code file}, which must not exist. */
  public BatteryHistoryWriter(Path file) throws IOException {
    output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
  }

  @Override
  public void recordConnected(int row, long timeNanos) {
    writeHeader(CONNECTED, row, timeNanos);
  }

  @Override
  public void recordDisconnected(int row, long timeNanos) {
    writeHeader(DISCONNECTED, row, timeNanos);
  }

  @Override
  public void recordSetpoint(
      int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
    writeHeader(isApplied ? SETPOINT_APPLIED : SETPOINT_DISCARDED, row, timeNanos);
    writeVarint(entryIndex - previousEntryIndex);
    writeVarint(powerWatts);
    previousEntryIndex = entryIndex;
  }

  @Override
  public void recordContinuation(
      int row, long timeNanos, long entryIndex, int previousWatts, int powerWatts) {
    writeHeader(CONTINUATION, row, timeNanos);
    writeVarint(entryIndex - previousEntryIndex);
    writeVarint(previousWatts);
    writeVarint(powerWatts);
    previousEntryIndex = entryIndex;
  }

  @Override
  public void recordProfilePoint(int row, long timeNanos, int powerWatts) {
    writeHeader(PROFILE_POINT, row, timeNanos);
    writeVarint(powerWatts);
  }

  @Override
  public void recordIdle(int row, long timeNanos) {
    writeHeader(IDLE, row, timeNanos);
  }

  @Override
  public void recordReadingCreated(int row, long timeNanos, long second, int energyJoules) {
    writeReading(READING_CREATED, row, timeNanos, second, energyJoules);
  }

  @Override
  public void recordReadingAcknowledged(int row, long timeNanos, long second, int energyJoules) {
    writeReading(READING_ACKNOWLEDGED, row, timeNanos, second, energyJoules);
  }

  @Override
  public void recordReadingRefused(int row, long timeNanos, long second, int energyJoules) {
    writeReading(READING_REFUSED, row, timeNanos, second, energyJoules);
  }

  @Override
  public void close() throws IOException {
    try (output) {
      writeVarint(END);
      output.write(buffer, 0, length);
    }
  }

  private void writeReading(int type, int row, long timeNanos, long second, int energyJoules) {
    writeHeader(type, row, timeNanos);
    writeVarint(second - previousSecond);
    writeVarint(energyJoules);
    previousSecond = second;
  }

  private void writeHeader(int type, int row, long timeNanos) {
    if (length > buffer.length - MAX_EVENT_BYTES) {
      try {
        output.write(buffer, 0, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      length = 0;
    }
    long micros = HistoryClock.toEpochNanos(timeNanos) / 1_000;
    writeVarint(type);
    writeVarint((long) row - previousRow);
    writeVarint(micros - previousMicros);
    previousRow = row;
    previousMicros = micros;
  }

  private void writeVarint(long value) {
    long bits = (value << 1) ^ (value >> 63);
    while ((bits & ~0x7FL) != 0) {
      buffer[length++] = (byte) (bits | 0x80);
      bits >>>= 7;
    }
    buffer[length++] = (byte) bits;
  }
}

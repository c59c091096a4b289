package com.rubicell.loadtest.history;

import static com.rubicell.loadtest.history.BatteryHistoryWriter.CONNECTED;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.DISCONNECTED;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.END;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.IDLE;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.READING_ACKNOWLEDGED;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.READING_CREATED;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.READING_REFUSED;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.SETPOINT_APPLIED;
import static com.rubicell.loadtest.history.BatteryHistoryWriter.SETPOINT_DISCARDED;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Replays a file that {@link BatteryHistoryWriter} wrote. */
public final class BatteryHistoryReader {
  private final Path file;
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int length;

  private BatteryHistoryReader(Path file, InputStream input) {
    this.file = file;
    this.input = input;
  }

  /**
   * Replays all histories under {@code directory} in parallel, each into its own recorder, with
   * times in epoch nanoseconds.
   */
  public static <R extends BatteryRecorder> List<R> replayHistories(
      Path directory, Supplier<R> recorderFactory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files =
          paths.filter(path -> path.toString().endsWith(BatteryHistoryWriter.FILE_SUFFIX)).toList();
      if (files.isEmpty()) {
        throw new IOException(directory + " has no " + BatteryHistoryWriter.FILE_SUFFIX + " files");
      }
      return files.parallelStream()
          .map(file -> replayHistory(file, recorderFactory.get()))
          .toList();
    }
  }

  private static <R extends BatteryRecorder> R replayHistory(Path file, R recorder) {
    try (InputStream input = Files.newInputStream(file)) {
      new BatteryHistoryReader(file, input).replayEvents(recorder);
      return recorder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void replayEvents(BatteryRecorder recorder) throws IOException {
    int row = 0;
    long time = 0;
    long entryIndex = 0;
    long second = 0;
    for (int type = readInt(); type != END; type = readInt()) {
      row += readInt();
      time += readLong() * 1_000;
      if (type >= READING_CREATED && type <= READING_REFUSED) {
        second += readLong();
      }
      switch (type) {
        case CONNECTED -> recorder.recordConnected(row, time);
        case DISCONNECTED -> recorder.recordDisconnected(row, time);
        case SETPOINT_APPLIED, SETPOINT_DISCARDED -> {
          entryIndex += readLong();
          recorder.recordSetpoint(row, time, entryIndex, readInt(), type == SETPOINT_APPLIED);
        }
        case BatteryHistoryWriter.CONTINUATION -> {
          entryIndex += readLong();
          recorder.recordContinuation(row, time, entryIndex, readInt(), readInt());
        }
        case BatteryHistoryWriter.PROFILE_POINT ->
            recorder.recordProfilePoint(row, time, readInt());
        case IDLE -> recorder.recordIdle(row, time);
        case READING_CREATED -> recorder.recordReadingCreated(row, time, second, readInt());
        case READING_ACKNOWLEDGED ->
            recorder.recordReadingAcknowledged(row, time, second, readInt());
        case READING_REFUSED -> recorder.recordReadingRefused(row, time, second, readInt());
        default -> throw new IOException(file + " has an event of unknown type " + type);
      }
    }
  }

  private int readInt() throws IOException {
    return (int) readLong();
  }

  private long readLong() throws IOException {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      if (position == length) {
        position = 0;
        length = input.read(buffer);
        if (length < 0) {
          throw new EOFException(file + " is truncated: its simulator did not exit normally");
        }
      }
      byte next = buffer[position++];
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }
}

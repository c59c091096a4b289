package com.rubicell.client.battery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The file of a {@link ReadingOutbox}. A line is {@code
 * battery_id,second,energy_j,instruction_index,checksum}, where the checksum is the CRC-32C of the
 * text before it, in hexadecimal. Damage to a line therefore affects no other line.
 */
final class OutboxFile {
  private static final int CHECKSUM_LENGTH = 8;

  private final Path path;

  /** The length that is known to be on the disk. A failed write is repeated from there. */
  private long syncedLength;

  OutboxFile(Path path) {
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  /** Adds the file's readings to {@code readingsById}, and returns the number of damaged lines. */
  long loadReadings(Map<String, ReadingQueue> readingsById) throws IOException {
    if (Files.notExists(path)) {
      replaceReadings(Map.of());
    }
    long damagedCount = 0;
    try (BufferedReader reader = Files.newBufferedReader(path, ISO_8859_1)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        String text = line.substring(0, Math.max(0, line.length() - CHECKSUM_LENGTH));
        String[] fields = text.split(",", -1);
        if (fields.length == 5 && line.endsWith(computeChecksum(text))) {
          readingsById
              .computeIfAbsent(fields[0], _ -> new ReadingQueue())
              .addReading(
                  0,
                  Long.parseLong(fields[1]),
                  Integer.parseInt(fields[2]),
                  Long.parseLong(fields[3]));
        } else if (!line.isEmpty()) {
          damagedCount++;
        }
      }
    }
    syncedLength = Files.size(path);
    return damagedCount;
  }

  void appendReadings(Map<String, ReadingQueue> readingsById) throws IOException {
    syncedLength = writeReadings(path, syncedLength, readingsById);
  }

  void replaceReadings(Map<String, ReadingQueue> readingsById) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    long length = writeReadings(temporaryPath, 0, readingsById);
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    syncedLength = length;
    // Windows cannot open a directory, and has no POSIX view.
    if (path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel directory = FileChannel.open(path.toAbsolutePath().getParent())) {
        directory.force(true);
      }
    }
  }

  /** Returns the file's new length. */
  private static long writeReadings(Path path, long offset, Map<String, ReadingQueue> readingsById)
      throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      channel.truncate(offset).position(offset);
      Writer writer = new BufferedWriter(Channels.newWriter(channel, ISO_8859_1));
      for (Map.Entry<String, ReadingQueue> entry : readingsById.entrySet()) {
        ReadingQueue readings = entry.getValue();
        for (int row = 0; row < readings.getReadingCount(); row++) {
          String text =
              entry.getKey()
                  + ','
                  + readings.getSecond(row)
                  + ','
                  + readings.getEnergyJoules(row)
                  + ','
                  + readings.getInstructionIndex(row)
                  + ',';
          // The line end comes first, so that it also ends a line that a crash cut short.
          writer.append('\n').append(text).append(computeChecksum(text));
        }
      }
      writer.flush();
      if (channel.position() > offset) {
        // Whatever a power loss leaves of the next write must not join this write's last line.
        writer.append('\n').flush();
      }
      channel.force(false);
      return channel.position();
    }
  }

  private static String computeChecksum(String text) {
    var checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}

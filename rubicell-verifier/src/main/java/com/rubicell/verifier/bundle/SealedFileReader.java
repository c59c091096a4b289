package com.rubicell.verifier.bundle;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.settlement.statement.JournalRange;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the files of a bundle or store, and returns no header or payload before its hash is
 * checked. Every failure is a {@link VerificationException} that names the file. Thread-safe.
 */
public final class SealedFileReader {
  /** The limit for a file that is read whole. Header and payload files are streamed. */
  private static final int MAX_FILE_BYTES = 512 << 20;

  private static final int MAX_PAYLOAD_BYTES = 64 << 20;
  private static final int HEADERS_PER_READ = 1024;
  private static final int READ_BUFFER_BYTES = 64 << 10;

  private final FileResolver resolver;

  /** Receives a payload in {@code buffer[0, header.payloadLength())}, valid during the call. */
  @FunctionalInterface
  public interface PayloadConsumer {
    void acceptPayload(EntryHeader header, byte[] buffer);
  }

  public SealedFileReader(FileResolver resolver) {
    this.resolver = resolver;
  }

  public static String describeEntry(EntryHeader header) {
    return describeEntry(header.journalId(), header.index());
  }

  private static String describeEntry(int journalId, long index) {
    return "journal " + journalId + " entry " + index;
  }

  /** Returns the size of a file that is small enough to be read whole. */
  public int readSize(String path) {
    try {
      long sizeBytes = Files.size(resolveRegularFile(path));
      if (sizeBytes > MAX_FILE_BYTES) {
        throw new VerificationException(
            path, "expected at most " + MAX_FILE_BYTES + " bytes, but found " + sizeBytes);
      }
      return (int) sizeBytes;
    } catch (IOException e) {
      throw createReadError(path, e);
    }
  }

  public byte[] readBytes(String path) {
    return readRange(path, 0, readSize(path));
  }

  /** Returns {@code length} bytes from {@code offset}, or fewer at the end of the file. */
  public byte[] readRange(String path, long offset, int length) {
    try (InputStream input = openFile(path, offset)) {
      return input.readNBytes(length);
    } catch (IOException e) {
      throw createReadError(path, e);
    }
  }

  /** Compares a file with {@code expectedBytes} without holding it in memory. */
  public boolean hasContent(String path, byte[] expectedBytes) {
    try (InputStream input = openFile(path, 0)) {
      byte[] buffer = new byte[READ_BUFFER_BYTES];
      for (int offset = 0; offset < expectedBytes.length; offset += buffer.length) {
        int length = Math.min(buffer.length, expectedBytes.length - offset);
        int readLength = input.readNBytes(buffer, 0, length);
        if (!Arrays.equals(buffer, 0, readLength, expectedBytes, offset, offset + length)) {
          return false;
        }
      }
      return input.read() < 0;
    } catch (IOException e) {
      throw createReadError(path, e);
    }
  }

  /**
   * Applies {@code decoder} to the whole file, and reports its rejection as a fault of the file.
   */
  public <T> T decodeFile(String path, Function<byte[], T> decoder) {
    return decodeBytes(path, readBytes(path), decoder);
  }

  /** Like {@link #decodeFile}, for the {@code bytes} that were read from {@code path}. */
  public static <T> T decodeBytes(String path, byte[] bytes, Function<byte[], T> decoder) {
    try {
      return decoder.apply(bytes);
    } catch (FormatException | IllegalArgumentException | ArithmeticException e) {
      throw new VerificationException(path, String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Like {@link #decodeFile}, for a file that a settler wrote from one array and may therefore read
   * into one.
   */
  public <T> T decodeStateFile(String path, Function<byte[], T> decoder) {
    try (InputStream input = openFile(path, 0)) {
      return decodeBytes(path, input.readAllBytes(), decoder);
    } catch (IOException e) {
      throw createReadError(path, e);
    }
  }

  /** Returns all that {@link #visitEntries} reads. */
  public List<Entry> readEntries(String path) {
    var entries = new ArrayList<Entry>();
    visitEntries(path, entries::add);
    return entries;
  }

  /**
   * Streams one or more entries, each a header followed by its payload, checks each payload, and
   * returns the last entry.
   */
  public Entry visitEntries(String path, Consumer<Entry> consumer) {
    MessageDigest hasher = Digest.createHasher();
    try (InputStream input = new BufferedInputStream(openFile(path, 0))) {
      byte[] headerBytes = input.readNBytes(EntryHeader.BYTES);
      while (true) {
        EntryHeader header = EntryHeader.decode(headerBytes, 0);
        byte[] payload = new byte[checkPayloadLength(header)];
        if (input.readNBytes(payload, 0, payload.length) < payload.length) {
          throw new FormatException("the payload of " + describeEntry(header) + " is truncated");
        }
        hasher.update(payload);
        checkHash(header.journalId(), header.index(), "payload", header.payloadHash(), hasher);
        var entry = new Entry(header, payload);
        consumer.accept(entry);
        headerBytes = input.readNBytes(EntryHeader.BYTES);
        if (headerBytes.length == 0) {
          return entry;
        }
      }
    } catch (IOException e) {
      throw createReadError(path, e);
    } catch (FormatException e) {
      throw new VerificationException(path, String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Reads the headers of a range. The chain is followed backward from the sealed hash, so the first
   * mismatch is the altered entry itself and not its successor.
   */
  public List<EntryHeader> readHeaders(JournalRange range) {
    String path = SealFiles.getHeadersPath(range.seal(), range.journal());
    var headers = new ArrayList<EntryHeader>();
    Digest expectedHash = range.lastHash();
    if (range.countEntries() > 0) {
      long expectedBytes = range.countEntries() * EntryHeader.BYTES;
      try (SeekableByteChannel file = Files.newByteChannel(resolveSizedFile(path, expectedBytes))) {
        var input = new DataInputStream(Channels.newInputStream(file));
        byte[] block = new byte[HEADERS_PER_READ * EntryHeader.BYTES];
        MessageDigest hasher = Digest.createHasher();
        for (long position = range.countEntries() - 1; position >= 0; position--) {
          int offset = (int) (position % HEADERS_PER_READ) * EntryHeader.BYTES;
          if (headers.isEmpty() || offset == block.length - EntryHeader.BYTES) {
            file.position(position * EntryHeader.BYTES - offset);
            input.readFully(block, 0, offset + EntryHeader.BYTES);
          }
          long index = range.afterIndex() + position + 1;
          hasher.update(block, offset, EntryHeader.BYTES);
          checkHash(range.journal(), index, "header", expectedHash, hasher);
          EntryHeader header = EntryHeader.decode(block, offset);
          if (header.journalId() != range.journal() || header.index() != index) {
            throw new FormatException(
                "expected "
                    + describeEntry(range.journal(), index)
                    + ", but found "
                    + describeEntry(header));
          }
          if (!headers.isEmpty() && header.timeMillis() > headers.getLast().timeMillis()) {
            throw new FormatException("journal time decreases after " + describeEntry(header));
          }
          headers.add(header);
          expectedHash = header.previousHash();
        }
      } catch (IOException e) {
        throw createReadError(path, e);
      } catch (FormatException e) {
        throw new VerificationException(path, String.valueOf(e.getMessage()), e);
      }
    }
    if (!expectedHash.equals(range.afterHash())) {
      throw new VerificationException(
          path,
          "forked history: the range does not continue from the previous seal's cut at "
              + describeEntry(range.journal(), range.afterIndex()));
    }
    Collections.reverse(headers);
    return headers;
  }

  /**
   * Checks the size of the payload file of {@code period}, and divides it.
   *
   * @param headers all headers of {@code range}
   * @param chunkBytes the size from which a chunk takes no further payload
   */
  public List<PayloadChunk> splitPayloads(
      JournalRange range, List<EntryHeader> headers, long period, long chunkBytes) {
    return splitPayloads(range, headers, period, chunkBytes, 0);
  }

  /** Divides only the payloads of the entries above {@code afterIndex}. */
  public List<PayloadChunk> splitPayloads(
      JournalRange range,
      List<EntryHeader> headers,
      long period,
      long chunkBytes,
      long afterIndex) {
    String path = SealFiles.getPayloadsPath(range.seal(), range.journal(), period);
    var chunks = new ArrayList<PayloadChunk>();
    long fileOffset = 0;
    for (EntryHeader header : headers) {
      if (header.period() != period) {
        continue;
      }
      if (header.index() > afterIndex) {
        if (chunks.isEmpty() || fileOffset - chunks.getLast().fileOffset() >= chunkBytes) {
          chunks.add(new PayloadChunk(path, fileOffset, new ArrayList<>()));
        }
        chunks.getLast().headers().add(header);
      }
      fileOffset += header.payloadLength();
    }
    try {
      if (fileOffset > 0) {
        resolveSizedFile(path, fileOffset);
      }
    } catch (IOException e) {
      throw createReadError(path, e);
    }
    return chunks;
  }

  /** Passes each payload to {@code consumer}, and names the entry if that rejects it. */
  public void readPayloads(PayloadChunk chunk, PayloadConsumer consumer) {
    byte[] buffer = new byte[0];
    MessageDigest hasher = Digest.createHasher();
    try (DataInputStream input = openChunk(chunk)) {
      for (EntryHeader header : chunk.headers()) {
        int length = checkPayloadLength(header);
        if (length > buffer.length) {
          buffer = new byte[length + length / 2];
        }
        input.readFully(buffer, 0, length);
        hasher.update(buffer, 0, length);
        checkHash(header.journalId(), header.index(), "payload", header.payloadHash(), hasher);
        try {
          consumer.acceptPayload(header, buffer);
        } catch (FormatException | IllegalArgumentException | ArithmeticException e) {
          throw new FormatException(describeEntry(header) + ": " + e.getMessage(), e);
        }
      }
    } catch (IOException e) {
      throw createReadError(chunk.path(), e);
    } catch (FormatException e) {
      throw new VerificationException(chunk.path(), String.valueOf(e.getMessage()), e);
    }
  }

  private DataInputStream openChunk(PayloadChunk chunk) throws IOException {
    if (chunk.headers().stream().allMatch(header -> header.payloadLength() == 0)) {
      return new DataInputStream(InputStream.nullInputStream());
    }
    return new DataInputStream(
        new BufferedInputStream(openFile(chunk.path(), chunk.fileOffset()), READ_BUFFER_BYTES));
  }

  private InputStream openFile(String path, long offset) throws IOException {
    // Path.toFile() would lose the bytes of a name that the locale cannot decode.
    InputStream input = Files.newInputStream(resolveRegularFile(path));
    input.skipNBytes(offset);
    return input;
  }

  private static int checkPayloadLength(EntryHeader header) {
    int length = header.payloadLength();
    if (length > MAX_PAYLOAD_BYTES) {
      throw new FormatException(
          describeEntry(header)
              + " has "
              + length
              + " payload bytes, but the limit is "
              + MAX_PAYLOAD_BYTES);
    }
    return length;
  }

  private static void checkHash(
      int journalId, long index, String part, Digest expectedHash, MessageDigest hasher) {
    Digest hash = Digest.fromBytes(hasher.digest());
    if (!hash.equals(expectedHash)) {
      throw new FormatException(
          String.format(
              Locale.ROOT,
              "the %s of %s was altered: expected SHA-256 %s, but found %s",
              part,
              describeEntry(journalId, index),
              expectedHash,
              hash));
    }
  }

  private Path resolveSizedFile(String path, long expectedBytes) throws IOException {
    Path file = resolveRegularFile(path);
    long sizeBytes = Files.size(file);
    if (sizeBytes != expectedBytes) {
      throw new VerificationException(
          path, "expected " + expectedBytes + " bytes, but found " + sizeBytes);
    }
    return file;
  }

  private Path resolveRegularFile(String path) throws IOException {
    Path file = resolver.resolveFile(path);
    if (!Files.isRegularFile(file)) {
      throw new VerificationException(path, "the file is missing or is not a regular file");
    }
    return file;
  }

  private static VerificationException createReadError(String path, IOException cause) {
    return new VerificationException(path, "cannot be read: " + cause, cause);
  }
}

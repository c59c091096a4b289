package com.rubicell.verifier.store;

import static com.rubicell.verifier.store.SyncingOutputStream.MAX_UNSYNCED_BYTES;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.rubicell.journal.EntryHeader;
import com.rubicell.verifier.bundle.PayloadChunk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** A byte queue on disk. It holds no file descriptor, because a backlog can span many periods. */
final class SpoolFile {
  private final Path file;
  private long startOffset;
  private long endOffset;

  SpoolFile(Path file) {
    this.file = file;
  }

  boolean isEmpty() {
    return startOffset == endOffset;
  }

  void appendBytes(byte[] bytes) throws IOException {
    Files.write(file, bytes, CREATE, APPEND);
    // Syncs as SyncingOutputStream does, which would need an open file.
    if (endOffset % MAX_UNSYNCED_BYTES + bytes.length >= MAX_UNSYNCED_BYTES) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.force(false);
      }
    }
    endOffset += bytes.length;
  }

  /** Returns the chunk of {@code headers} that starts {@code offset} bytes into the queue. */
  PayloadChunk createChunk(long offset, List<EntryHeader> headers) {
    return new PayloadChunk(file.toString(), startOffset + offset, headers);
  }

  InputStream openStream() throws IOException {
    return Channels.newInputStream(FileChannel.open(file, READ).position(startOffset));
  }

  /**
   * Moves the first {@code byteCount} bytes to {@code destination}, which is replaced atomically.
   * Usually they are nearly the whole file, so it is renamed and only the remainder is copied.
   */
  void movePrefix(long byteCount, Path destination) throws IOException {
    Path prefixFile = file.resolveSibling(file.getFileName() + ".prefix");
    if (startOffset == 0 && byteCount >= endOffset - byteCount) {
      Files.move(file, prefixFile);
      endOffset -= byteCount;
      copyRange(prefixFile, byteCount, endOffset, file);
      try (FileChannel channel = FileChannel.open(prefixFile, WRITE)) {
        channel.truncate(byteCount);
      }
    } else {
      copyRange(file, startOffset, byteCount, prefixFile);
      startOffset += byteCount;
    }
    Files.move(prefixFile, destination, StandardCopyOption.ATOMIC_MOVE);
    if (isEmpty()) {
      Files.delete(file);
      startOffset = 0;
      endOffset = 0;
    }
  }

  /** Removes from the file the bytes that {@link #movePrefix} has copied. */
  void compactFile() throws IOException {
    if (startOffset > 0) {
      Path remainderFile = file.resolveSibling(file.getFileName() + ".remainder");
      copyRange(file, startOffset, endOffset - startOffset, remainderFile);
      Files.move(remainderFile, file, StandardCopyOption.ATOMIC_MOVE);
      endOffset -= startOffset;
      startOffset = 0;
    }
  }

  private static void copyRange(Path source, long offset, long byteCount, Path destination)
      throws IOException {
    try (FileChannel input = FileChannel.open(source, READ);
        FileChannel output = FileChannel.open(destination, CREATE_NEW, WRITE)) {
      while (output.position() < byteCount) {
        if (input.transferTo(offset + output.position(), byteCount - output.position(), output)
            == 0) {
          throw new IOException(source + " is shorter than " + (offset + byteCount) + " bytes");
        }
      }
    }
  }
}

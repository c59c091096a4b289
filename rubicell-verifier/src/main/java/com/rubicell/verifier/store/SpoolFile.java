package com.rubicell.verifier.store;

import static com.rubicell.verifier.store.SyncingOutputStream.MAX_UNSYNCED_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.rubicell.journal.EntryHeader;
import com.rubicell.verifier.bundle.PayloadChunk;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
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
    appendBytes(bytes, bytes.length);
  }

  /**
   * Appends the first {@code byteCount} of {@code bytes} to the queue. The others end the file
   * until the next append, move or compaction.
   */
  void appendBytes(byte[] bytes, int byteCount) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE).position(endOffset)) {
      Channels.newOutputStream(channel).write(bytes);
      // Syncs as SyncingOutputStream does, which would need an open file.
      if (endOffset % MAX_UNSYNCED_BYTES + byteCount >= MAX_UNSYNCED_BYTES) {
        channel.force(false);
      }
    }
    endOffset += byteCount;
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
   *
   * @param keepsOffsets whether the remainder stays at its offset in the file, after a hole
   */
  void movePrefix(long byteCount, Path destination, boolean keepsOffsets) throws IOException {
    if (startOffset == 0 && byteCount >= endOffset - byteCount) {
      Path prefixFile = getPrefixFile();
      Files.move(file, prefixFile);
      long remainderBytes = endOffset - byteCount;
      startOffset = keepsOffsets ? byteCount : 0;
      endOffset = startOffset + remainderBytes;
      copyRange(prefixFile, byteCount, remainderBytes, file, startOffset);
      try (FileChannel channel = FileChannel.open(prefixFile, WRITE)) {
        channel.truncate(byteCount);
      }
      Files.move(prefixFile, destination, StandardCopyOption.ATOMIC_MOVE);
    } else {
      copyPrefix(byteCount, destination);
    }
    if (isEmpty()) {
      Files.delete(file);
      if (keepsOffsets) {
        createHole(file, endOffset);
      } else {
        startOffset = 0;
        endOffset = 0;
      }
    }
  }

  /** As {@link #movePrefix}, but the bytes stay in the file until {@link #compactFile}. */
  void copyPrefix(long byteCount, Path destination) throws IOException {
    copyRange(file, startOffset, byteCount, getPrefixFile(), 0);
    startOffset += byteCount;
    Files.move(getPrefixFile(), destination, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Removes from the file everything before the queue's first byte. */
  void compactFile() throws IOException {
    if (startOffset > 0) {
      if (isEmpty()) {
        Files.delete(file);
      } else {
        Path remainderFile = file.resolveSibling(file.getFileName() + ".remainder");
        copyRange(file, startOffset, endOffset - startOffset, remainderFile, 0);
        Files.move(remainderFile, file, StandardCopyOption.ATOMIC_MOVE);
      }
      endOffset -= startOffset;
      startOffset = 0;
    }
  }

  private Path getPrefixFile() {
    return file.resolveSibling(file.getFileName() + ".prefix");
  }

  /** Creates a sparse file, which takes no disk space. */
  private static void createHole(Path path, long byteCount) throws IOException {
    try (var output = new RandomAccessFile(Files.createFile(path).toFile(), "rw")) {
      output.setLength(byteCount);
    }
  }

  private static void copyRange(
      Path source, long offset, long byteCount, Path destination, long destinationOffset)
      throws IOException {
    createHole(destination, destinationOffset);
    try (FileChannel input = FileChannel.open(source, READ);
        FileChannel output = FileChannel.open(destination, WRITE).position(destinationOffset)) {
      for (long copiedBytes = 0; copiedBytes < byteCount; ) {
        long transferredBytes =
            input.transferTo(offset + copiedBytes, byteCount - copiedBytes, output);
        if (transferredBytes == 0) {
          throw new IOException(source + " is shorter than " + (offset + byteCount) + " bytes");
        }
        copiedBytes += transferredBytes;
      }
    }
  }
}
